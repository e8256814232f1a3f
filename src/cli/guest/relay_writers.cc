#include "cli/guest/relay_writers.h"

#include <fcntl.h>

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

// One page, so that SIGKILL cannot interrupt an overwrite.
constexpr size_t kMinFileSize = 4096;

std::string read_boot_id() {
  const std::string text = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return text.substr(0, text.find('\n'));
}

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

// /proc/PID/stat shows a frozen process as a sleeping one.
bool is_process_frozen(pid_t pid) {
  const auto has_text = [](const std::string& path, std::string_view text) {
    return read_file("/sys/fs/cgroup" + path).value_or("").contains(text);
  };
  std::istringstream lines(read_file(fmt::format("/proc/{}/cgroup", pid)).value_or(""));
  for (std::string line; std::getline(lines, line);) {
    const std::string group = line.substr(line.find(":/") + 1);
    if (line.starts_with("0::") && (has_text(group + "/cgroup.events", "frozen 1") ||
                                    has_text("/unified" + group + "/cgroup.events", "frozen 1"))) {
      return true;
    }
    if (line.contains(":freezer:") && has_text("/freezer" + group + "/freezer.state", "FROZEN")) {
      return true;
    }
  }
  return false;
}

// Needs no free space, unless the file system copies on write.
bool try_overwrite_file(const std::filesystem::path& path, std::string_view text) {
  std::error_code error;
  if (text.size() != kMinFileSize || std::filesystem::file_size(path, error) != kMinFileSize) {
    return false;
  }
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return file.is_open() && write(file.get_value(), text.data(), text.size()) == std::ssize(text);
}

// Also true for an unknown process.
bool has_exited(const nbd::RelayWriters::Guest& guest) {
  const pid_t pid = parse_process_id(guest.process);
  return guest.process.empty() || identify_process(pid) != guest.process ||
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
                 {"may_hold_write", state.may_hold_write},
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
                                   .may_hold_write = guest.value("may_hold_write", false),
                                   .sockets = guest.at("sockets").get<std::vector<uint32_t>>()};
  }
  return guests;
}

}  // namespace

std::string identify_process(pid_t pid) {
  const std::string start_time = read_process_field(pid, kStartTimeFieldNumber);
  const std::string boot_id = read_boot_id();
  if (start_time.empty() || boot_id.empty()) {
    return {};
  }
  return fmt::format("{} {} {}", pid, start_time, boot_id);
}

uint64_t read_start_time(pid_t pid) {
  const std::string text = read_process_field(pid, kStartTimeFieldNumber);
  uint64_t start_time = UINT64_MAX;
  std::from_chars(text.data(), text.data() + text.size(), start_time);
  return start_time;
}

bool is_guest_idle(const std::string& process, uint32_t socket) {
  const pid_t pid = parse_process_id(process);
  const std::string state = read_process_field(pid, kStateFieldNumber);
  return state != "T" && state != "t" && !is_process_frozen(pid) &&
         find_peer_socket(socket).has_value();
}

bool has_connected_guest(const Relay& relay) {
  return std::ranges::any_of(load_writers(relay).open_guests, [](const auto& entry) {
    return entry.second.is_connected && !has_exited(entry.first);
  });
}

nbd::RelayWriters load_writers(const Relay& relay) {
  try {
    const Json document = Json::parse(read_file(relay.get_writers_path()).value_or(""));
    if (document.value("boot_id", read_boot_id()) != read_boot_id()) {
      return {};
    }
    return {.current = decode_guest(document.at("current")),
            .displaced = decode_guests(document.at("displaced")),
            .default_export_guests = decode_guests(document.at("default_export_guests")),
            .open_guests = decode_open_guests(document.at("open_guests")),
            .first_relay_start_time = document.value("first_relay_start_time", uint64_t{0})};
  } catch (const Json::exception&) {
    return {};
  }
}

nbd::RelayWriters load_or_create_writers(const Relay& relay) {
  nbd::RelayWriters writers = load_writers(relay);
  if (writers.first_relay_start_time == 0) {
    writers.first_relay_start_time = read_start_time(getpid());
    std::ignore = store_writers(relay, writers);  // Each connection stores them again.
  }
  return writers;
}

Status store_writers(const Relay& relay, nbd::RelayWriters& writers) {
  std::erase_if(writers.displaced, has_exited);
  std::erase_if(writers.default_export_guests, has_exited);
  std::erase_if(writers.open_guests, [](const auto& entry) {
    return !entry.first.process.empty() && has_exited(entry.first);
  });
  const Json document = {{"current", encode_guest(writers.current)},
                         {"displaced", encode_guests(writers.displaced)},
                         {"default_export_guests", encode_guests(writers.default_export_guests)},
                         {"open_guests", encode_open_guests(writers.open_guests)},
                         {"boot_id", read_boot_id()},
                         {"first_relay_start_time", writers.first_relay_start_time}};
  std::string text = document.dump();
  text.resize(std::max(text.size(), kMinFileSize), ' ');
  const std::filesystem::path path = relay.get_writers_path();
  const Status status = write_file(path, text, kPrivateFileMode, FileSync::kDeferred);
  return status || try_overwrite_file(path, text) ? Status() : status;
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
