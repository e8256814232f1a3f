#include "cli/guest/relay_writers.h"

#include <charconv>
#include <ranges>
#include <sstream>

#include "cli/files.h"
#include "cli/terminal.h"

namespace caldera::cli {
namespace {

// Counted from the end of the command name in /proc/PID/stat.
constexpr int kStartTimeFieldNumber = 20;

bool has_exited(const nbd::RelayWriters::Guest& guest) {
  pid_t pid = 0;
  std::from_chars(guest.process.data(), guest.process.data() + guest.process.size(), pid);
  return identify_process(pid) != guest.process;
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

Json encode_versions(const std::map<nbd::RelayWriters::Guest, uint64_t>& versions) {
  Json array = Json::array();
  for (const auto& [guest, version] : versions) {
    array.emplace_back(encode_guest(guest))["version"] = version;
  }
  return array;
}

std::map<nbd::RelayWriters::Guest, uint64_t> decode_versions(const Json& array) {
  std::map<nbd::RelayWriters::Guest, uint64_t> versions;
  for (const Json& guest : array) {
    versions.emplace(decode_guest(guest), guest.at("version"));
  }
  return versions;
}

}  // namespace

std::string identify_process(pid_t pid) {
  const Result<std::string> statistics = read_file(fmt::format("/proc/{}/stat", pid));
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id");
  if (!statistics || !boot_id) {
    return {};
  }
  std::istringstream fields(statistics->substr(statistics->rfind(')') + 1));
  std::string start_time;
  for (int number = 1; number <= kStartTimeFieldNumber; ++number) {
    fields >> start_time;
  }
  return fmt::format("{} {} {}", pid, start_time, boot_id->substr(0, boot_id->find('\n')));
}

nbd::RelayWriters load_writers(const Relay& relay) {
  try {
    const Json document = Json::parse(read_file(relay.get_writers_path()).value_or(""));
    return {.current = decode_guest(document.at("current")),
            .displaced = decode_guests(document.at("displaced")),
            .default_export_guests = decode_guests(document.at("default_export_guests")),
            .open_guests = decode_versions(document.at("open_guests"))};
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
                         {"open_guests", encode_versions(writers.open_guests)}};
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
