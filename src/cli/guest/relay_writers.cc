#include "cli/guest/relay_writers.h"

#include <charconv>
#include <ranges>
#include <sstream>

#include "cli/files.h"
#include "cli/guest/unix_socket_query.h"
#include "cli/terminal.h"

namespace caldera::cli {
namespace {

using OpenGuests = std::map<nbd::RelayWriters::Guest, nbd::RelayWriters::OpenGuest>;

// Counted from the end of the command name in /proc/PID/stat.
constexpr int kStateFieldNumber = 1;
constexpr int kStartTimeFieldNumber = 20;

// Returns an empty text if `pid` does not exist.
std::string read_process_field(pid_t pid, int field_number) {
  const std::string statistics = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream fields(statistics.substr(statistics.rfind(')') + 1));
  std::string field;
  for (int number = 1; number <= field_number; ++number) {
    fields >> field;
  }
  return field;
}

pid_t parse_process_id(const std::string& process) {
  pid_t pid = 0;
  std::from_chars(process.data(), process.data() + process.size(), pid);
  return pid;
}

bool has_exited(const nbd::RelayWriters::Guest& guest) {
  const pid_t pid = parse_process_id(guest.process);
  return identify_process(pid) != guest.process ||
         read_process_field(pid, kStateFieldNumber) == "Z";
}

Json encode_guest(const nbd::RelayWriters::Guest& guest) {
  return {{"process", guest.process}, {"export_name", guest.export_name}};
}

nbd::RelayWriters::Guest decode_guest(const Json& object) {
  return {.process = object.at("process"), .export_name = object.at("export_name")};
}

Json encode_guests(const std::set<nbd::RelayWriters::Guest>& guests) {
  Json array = Json::array();
  for (const nbd::RelayWriters::Guest& guest : guests) {
    array.push_back(encode_guest(guest));
  }
  return array;
}

std::set<nbd::RelayWriters::Guest> decode_guests(const Json& array) {
  std::set<nbd::RelayWriters::Guest> guests;
  for (const Json& guest : array) {
    guests.insert(decode_guest(guest));
  }
  return guests;
}

Json encode_open_guests(const OpenGuests& guests) {
  Json array = Json::array();
  for (const auto& [guest, state] : guests) {
    array.emplace_back(encode_guest(guest))
        .update({{"version", state.version},
                 {"is_connected", state.is_connected},
                 {"idle_socket", state.idle_socket},
                 {"needs_claim", state.needs_claim},
                 {"sockets", state.sockets}});
  }
  return array;
}

OpenGuests decode_open_guests(const Json& array) {
  OpenGuests guests;
  for (const Json& guest : array) {
    guests[decode_guest(guest)] = {.version = guest.at("version"),
                                   .is_connected = guest.at("is_connected"),
                                   .idle_socket = guest.at("idle_socket"),
                                   .needs_claim = guest.at("needs_claim"),
                                   .sockets = guest.at("sockets").get<std::vector<uint32_t>>()};
  }
  return guests;
}

}  // namespace

std::string identify_process(pid_t pid) {
  const std::string start_time = read_process_field(pid, kStartTimeFieldNumber);
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  if (start_time.empty() || !boot_id) {
    return {};
  }
  return fmt::format("{} {} {}", pid, start_time, boot_id->substr(0, boot_id->find('\n')));
}

bool is_older_process(pid_t pid) {
  const auto read_start_time = [](pid_t id) {
    const std::string text = read_process_field(id, kStartTimeFieldNumber);
    uint64_t start_time = UINT64_MAX;
    std::from_chars(text.data(), text.data() + text.size(), start_time);
    return start_time;
  };
  return read_start_time(pid) < read_start_time(getpid());
}

bool is_guest_idle(const std::string& process, uint32_t socket) {
  const std::string state = read_process_field(parse_process_id(process), kStateFieldNumber);
  return state != "T" && state != "t" && find_peer_socket(socket).has_value();
}

bool has_connected_guest(const Relay& relay) {
  return std::ranges::any_of(load_writers(relay).open_guests, [](const auto& entry) {
    return entry.second.is_connected && !has_exited(entry.first);
  });
}

nbd::RelayWriters load_writers(const Relay& relay) {
  try {
    const Json document = Json::parse(read_file(relay.get_writers_path()).value_or(""));
    return {.current = decode_guest(document.at("current")),
            .displaced = decode_guests(document.at("displaced")),
            .default_export_guests = decode_guests(document.at("default_export_guests")),
            .open_guests = decode_open_guests(document.at("open_guests"))};
  } catch (const Json::exception&) {
    return {};
  }
}

Status store_writers(const Relay& relay, nbd::RelayWriters& writers) {
  std::erase_if(writers.displaced, has_exited);
  std::erase_if(writers.default_export_guests, has_exited);
  std::erase_if(writers.open_guests, [](const auto& entry) { return has_exited(entry.first); });
  const Json document = {{"current", encode_guest(writers.current)},
                         {"displaced", encode_guests(writers.displaced)},
                         {"default_export_guests", encode_guests(writers.default_export_guests)},
                         {"open_guests", encode_open_guests(writers.open_guests)}};
  return write_file(relay.get_writers_path(), document.dump(2), kPrivateFileMode,
                    FileSync::kDeferred);
}

void remove_relay_files(const Relay& relay) {
  std::error_code error;
  std::filesystem::rename(relay.get_config_path(), relay.get_removed_config_path(), error);
  relay.remove_process_files();
  for (const Relay& removed : Relay::list_all(kRemovedConfigExtension)) {
    if (is_present(removed.get_config_path())) {
      std::filesystem::remove(removed.get_removed_config_path(), error);
    } else if (const nbd::RelayWriters writers = load_writers(removed);
               std::ranges::all_of(writers.open_guests | std::views::keys, has_exited)) {
      removed.remove_files();
    }
  }
}

}  // namespace caldera::cli
