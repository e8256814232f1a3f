#include "relay/guest_records.h"

#include <fcntl.h>

#include "os/files.h"
#include "relay/json.h"
#include "relay/mapped_device.h"

namespace caldera::relay {

// NOLINTBEGIN(misc-use-internal-linkage): argument-dependent lookup must find these functions.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessId, pid, start_time, pid_namespace, pidfd_inode)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GuestRecord, instance_id, process, export_name,
                                   uses_default_export, has_requested_ownership, has_been_fenced,
                                   is_displaced, has_exited, is_closed, is_connected,
                                   connection_count, lost_connection_count, size_bytes,
                                   has_acquired_ownership, is_waiting, is_fence_reversible,
                                   was_disconnected_by_relay)
// NOLINTEND(misc-use-internal-linkage)

namespace {

// One page, so that SIGKILL cannot interrupt an overwrite.
constexpr size_t kMinFileSize = 4096;

// Needs no free space, unless the file system copies on write.
bool try_overwrite_file(const std::filesystem::path& path, std::string_view text) {
  std::error_code error;
  if (text.size() != kMinFileSize || std::filesystem::file_size(path, error) != kMinFileSize) {
    return false;
  }
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC | O_DSYNC));
  return file.is_open() && write(file.get_value(), text.data(), text.size()) == std::ssize(text);
}

bool may_be_running(const Relay& relay, const GuestRecord& guest) {
  return !guest.is_closed && (!has_error(open_process(guest.process), ErrorCode::kNotFound) ||
                              (guest.is_device() && find_kernel_device(relay, guest.export_name)));
}

bool is_of_earlier_boot(const nlohmann::json& document) {
  const std::string stored_id = document.value("boot_id", "");
  const std::string current_id = read_boot_id();
  return !stored_id.empty() && !current_id.empty() && stored_id != current_id;
}

void decode_guests(const nlohmann::json& document, GuestRecords& guests) {
  for (nlohmann::json entry : document.at("guests")) {
    entry.emplace("is_fence_reversible", entry.value("has_been_fenced", false) &&
                                             !entry.contains("has_acquired_ownership"));
    entry.emplace("has_acquired_ownership", entry.at("has_requested_ownership"));
    entry.emplace("is_waiting", false);
    entry.emplace("was_disconnected_by_relay", false);
    guests.push_back(entry.get<GuestRecord>());
  }
  for (GuestRecord& guest : guests) {
    guest.lost_connection_count += std::exchange(guest.connection_count, 0);
    guest.is_closed |= is_of_earlier_boot(document) || guest.lost_connection_count == 0;
  }
}

// Adds the identified processes in the file of release 0.3.0 that `guests` lacks.
void decode_legacy_guests(const nlohmann::json& document, GuestRecords& guests) {
  if (is_of_earlier_boot(document)) {
    return;
  }
  for (const nlohmann::json& entry : document.at("open_guests")) {
    const nlohmann::json key = {{"process", entry.at("process")},
                                {"export_name", entry.at("export_name")}};
    const auto is_listed = [&](const char* name) {
      return std::count(document.at(name).begin(), document.at(name).end(), key) > 0;
    };
    const bool is_writer = key == document.at("current") && !is_listed("displaced");
    GuestRecord guest{.instance_id = is_writer ? 0 : std::hash<std::string>()(key.dump()) | 1,
                      .process = {.pid_namespace = get_pid_namespace()},
                      .export_name = entry.at("export_name"),
                      .uses_default_export = is_listed("default_export_guests"),
                      .has_requested_ownership = is_writer,
                      .is_displaced = is_listed("displaced"),
                      .is_connected = entry.at("is_connected"),
                      .lost_connection_count = std::max<uint32_t>(1, entry.at("sockets").size()),
                      .has_acquired_ownership = is_writer};
    std::istringstream(entry.at("process").get<std::string>()) >> guest.process.pid >>
        guest.process.start_time;
    const auto is_same_guest = [&](const GuestRecord& other) {
      return other.process.is_same_process(guest.process) && other.export_name == guest.export_name;
    };
    if (guest.process.is_known() && std::ranges::none_of(guests, is_same_guest)) {
      guests.push_back(std::move(guest));
    }
  }
}

Status decode_file(const std::filesystem::path& path, auto decode, GuestRecords& guests) try {
  if (is_present(path)) {
    ASSIGN_OR_RETURN(const std::string text, read_file(path));
    decode(nlohmann::json::parse(text), guests);
  }
  return {};
} catch (const nlohmann::json::exception&) {
  return make_error(ErrorCode::kCorrupt,
                    "{} is damaged: stop the relay's guests, delete the file, and run 'caldera "
                    "volume attach --force'",
                    path.string());
}

bool has_guest(const Relay& relay, auto predicate) {
  return std::ranges::any_of(load_guests(relay).value_or(GuestRecords()), predicate);
}

}  // namespace

Result<GuestRecords> load_guests(const Relay& relay) {
  GuestRecords guests;
  RETURN_IF_ERROR(decode_file(relay.get_guests_path(), decode_guests, guests));
  RETURN_IF_ERROR(decode_file(relay.get_legacy_guests_path(), decode_legacy_guests, guests));
  return guests;
}

Status store_guests(const Relay& relay, const GuestRecords& guests) {
  std::string text = nlohmann::json{{"boot_id", read_boot_id()}, {"guests", guests}}.dump();
  text.resize(std::max(text.size(), kMinFileSize), ' ');
  const std::filesystem::path path = relay.get_guests_path();
  if (Status status = write_file(path, text, kPrivateFileMode);
      !status && !try_overwrite_file(path, text)) {
    return status;
  }
  unlink(relay.get_legacy_guests_path().c_str());
  return {};
}

bool has_connected_guest(const Relay& relay) {
  return has_guest(relay, [&](const GuestRecord& guest) {
    return guest.is_connected && may_be_running(relay, guest);
  });
}

bool has_running_guest(const Relay& relay) {
  return has_guest(relay, std::bind_front(may_be_running, relay));
}

bool has_unreleased_guest(const Relay& relay) {
  return has_guest(relay, &GuestRecord::has_requested_ownership);
}

void remove_relay_files(const Relay& relay) {
  std::error_code error;
  std::filesystem::rename(relay.get_config_path(), relay.get_removed_config_path(), error);
  relay.remove_process_files();
  for (const Relay& removed : Relay::list_all(kRemovedConfigExtension)) {
    if (is_present(removed.get_config_path())) {
      std::filesystem::remove(removed.get_removed_config_path(), error);
    } else if (!has_running_guest(removed) &&
               (removed.name != relay.name || !has_unreleased_guest(removed))) {
      removed.remove_files();
    }
  }
}

}  // namespace caldera::relay
