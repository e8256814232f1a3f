#include "relay/relay_control.h"

#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "os/files.h"
#include "os/pid_file.h"
#include "os/process.h"
#include "protocol/volume_serial.h"
#include "relay/guest_records.h"
#include "relay/host.h"
#include "rpc/tls_network.h"
#include "runtime/uring/event_loop.h"

namespace caldera::relay {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kStopTimeout = 5s;
constexpr Duration kPollInterval = 5ms;

// systemd restarts a relay that fails, and keeps it out of the caller's control group, whose
// processes end with a session or a service.
bool uses_systemd() {
  return get_relay_directory() == kSystemRelayDirectory && is_present("/run/systemd/system") &&
         is_present("/lib/systemd/system/caldera-relay@.service");
}

// The socket of a killed relay accepts connections until the kernel has released its io_uring.
// Both process identifiers are 0 for a relay in another PID namespace.
bool is_relay_listening(const Relay& relay) {
  const Result<FileDescriptor> socket = connect_unix_socket(relay.get_socket_path(), kStartTimeout);
  ucred listener{};
  socklen_t size = sizeof(listener);
  return socket &&
         getsockopt(socket->get_value(), SOL_SOCKET, SO_PEERCRED, &listener, &size) == 0 &&
         listener.pid == find_pid_file_holder(relay.get_pid_path()).value_or(0);
}

Status start_relay(const Relay& relay) {
  std::optional<ProcessHandle> process = ProcessHandle::find_by_pid_file(relay.get_pid_path());
  if (process && process->is_terminating() && process->wait_for_exit(kStartTimeout)) {
    process.reset();
  }
  if (!process && uses_systemd()) {
    RETURN_IF_ERROR(run_program({"systemctl", "start", "caldera-relay@" + relay.name}));
  } else if (!process) {
    ASSIGN_OR_RETURN(const std::string program, get_executable_path());
    ASSIGN_OR_RETURN(
        process, ProcessHandle::spawn({program, "relay", "run", relay.name}, relay.get_log_path()));
  }
  for (Duration elapsed{}; elapsed < kStartTimeout; elapsed += kPollInterval) {
    if (is_relay_listening(relay)) {
      return {};
    }
    if (process && process->wait_for_exit({})) {
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "relay {} does not listen: {}", relay.name,
                    read_last_lines(relay.get_log_path(), 1).value_or("see the system's journal"));
}

// A running guest opens the socket again after a restart of the relay, and for a resize. Root can
// open it with any owner.
Result<uid_t> select_socket_owner(const Relay& relay, uid_t current_owner, uid_t requested_owner) {
  if (requested_owner == current_owner || current_owner == 0 || !has_connected_guest(relay)) {
    return requested_owner;
  }
  if (requested_owner == 0) {
    return current_owner;
  }
  return make_error(ErrorCode::kConflict,
                    "a running guest needs user {} as the socket owner of relay {}: stop that "
                    "guest first, or pass that user in --user",
                    current_owner, relay.name);
}

Status replace_link(const std::filesystem::path& target, const std::filesystem::path& path) {
  unlink(path.c_str());
  if (symlink(target.filename().c_str(), path.c_str()) != 0) {
    return make_file_error("create the link", path);
  }
  return sync_parent_directory(path);
}

// A renumbered copy's former serial number belongs to another volume. A running guest may reconnect
// through its link, so that link stays, dangling, and reserves the path for `relay`.
Status remove_former_volume_links(const Relay& relay, const std::string& serial) {
  for (const std::filesystem::path& link : relay.list_socket_links()) {
    const std::string stem = link.stem();
    if (stem.starts_with(serial) || !is_volume_serial(stem.substr(0, stem.find('-')))) {
      continue;
    }
    if (has_running_guest(relay)) {
      RETURN_IF_ERROR(replace_link(relay.name + ".renumbered", link));
    } else {
      unlink(link.c_str());
      RETURN_IF_ERROR(sync_parent_directory(link));
    }
  }
  return {};
}

// A relay of release 0.4.0 removes only one of its links. The others must not lead to a later relay
// of that name, or occupy the socket path of another one.
void remove_stale_links(const Relay& new_relay) {
  for (const std::filesystem::path& link : new_relay.list_socket_links()) {
    unlink(link.c_str());
  }
  if (std::error_code error; std::filesystem::is_symlink(new_relay.get_socket_path(), error)) {
    unlink(new_relay.get_socket_path().c_str());
  }
}

}  // namespace

Result<TlsStarter> create_tls_starter(const nbd::Uri& uri,
                                      const std::string& authority_certificate) {
  Result<TlsStarter> starter = rpc::create_client_tls_starter(authority_certificate);
  return starter || uri.uses_tls ? starter : TlsStarter();
}

Result<nbd::ExportInfo> query_export(const std::string& uri,
                                     const std::string& authority_certificate,
                                     std::optional<nbd::KnownGateways> gateways, Duration timeout) {
  ASSIGN_OR_RETURN(const nbd::Uri parsed_uri, nbd::parse_uri(uri));
  ASSIGN_OR_RETURN(const TlsStarter start_tls,
                   create_tls_starter(parsed_uri, authority_certificate));
  ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  nbd::Connector connector(loop->get_network(), parsed_uri, start_tls,
                           /*selects_allocation_context=*/false, gateways);
  const Instant deadline = get_time() + timeout;
  auto query = gateways ? connector.query_export(deadline)
                        : nbd::Client::query_export(loop->get_network(), parsed_uri, start_tls);
  // The margin lets the connector report its last error.
  const auto info = loop->run(run_until_deadline(std::move(query), deadline + 1s));
  if (!info) {
    return make_error(ErrorCode::kUnavailable, "no gateway has answered in {} s", timeout / 1s);
  }
  return *info;
}

Result<std::string> link_volume_socket(const Relay& relay, const std::string& serial,
                                       bool is_read_only) {
  RETURN_IF_ERROR(remove_former_volume_links(relay, serial));
  std::string path = Relay{serial + (is_read_only ? "-ro" : "")}.get_socket_path();
  RETURN_IF_ERROR(validate_socket_path(path));
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(path, error);
  if (target == relay.get_socket_path().filename()) {
    return path;
  }
  if (const Relay previous{target.stem()}; !error && has_running_guest(previous)) {
    return make_error(
        ErrorCode::kConflict,
        "a guest of the volume's previous relay {} is running: stop it, and attach again",
        previous.name);
  }
  RETURN_IF_ERROR(replace_link(relay.get_socket_path(), path));
  return path;
}

Result<std::string> link_relay_socket(const Relay& relay, const Relay& named_relay) {
  std::string path = named_relay.get_socket_path();
  if (std::error_code error;
      relay.name != named_relay.name && !std::filesystem::is_symlink(path, error)) {
    RETURN_IF_ERROR(replace_link(relay.get_socket_path(), path));
  }
  return path;
}

Result<RelayEndpoint> add_uri_to_relay(const Relay& relay, const std::string& uri,
                                       const std::string& authority_certificate,
                                       std::optional<uid_t> socket_owner) {
  const std::filesystem::path socket_path = relay.get_socket_path();
  if (const Status status = validate_socket_path(socket_path); !status) {
    return make_error(status.error().code, "{}: set CALDERA_RELAY_DIRECTORY", status.error());
  }
  if (std::error_code error; !is_present(relay.get_config_path())) {
    std::filesystem::rename(relay.get_removed_config_path(), relay.get_config_path(), error);
  }
  RelayConfig config;
  if (is_present(relay.get_config_path())) {
    ASSIGN_OR_RETURN(config, relay.load_config());
  } else {
    remove_stale_links(relay);
  }
  const size_t index = std::ranges::find(config.uris, uri) - config.uris.begin();
  if (index == config.uris.size()) {
    config.uris.push_back(uri);
  }
  if (!authority_certificate.empty()) {
    config.authority_certificate = authority_certificate;
  }
  ASSIGN_OR_RETURN(config.socket_owner, select_socket_owner(relay, config.socket_owner,
                                                            socket_owner.value_or(geteuid())));
  RETURN_IF_ERROR(relay.store_config(config));
  RETURN_IF_ERROR(start_relay(relay));
  RETURN_IF_ERROR(relay.set_socket_owner(config.socket_owner));
  return RelayEndpoint{socket_path, std::to_string(index + 1)};
}

Status start_relays(const std::vector<Relay>& relays) {
  Status first_failure;
  for (const Relay& relay : relays) {
    if (Status status = start_relay(relay); first_failure) {
      first_failure = std::move(status);
    }
  }
  return first_failure;
}

Status restart_relays(const std::vector<Relay>& relays) {
  for (const Relay& relay : relays) {
    RETURN_IF_ERROR(relay.load_config());
    RETURN_IF_ERROR(load_guests(relay));
    RETURN_IF_ERROR(stop_relay(relay, /*is_forced=*/true));
    RETURN_IF_ERROR(start_relay(relay));
  }
  return {};
}

Status stop_relay(const Relay& relay, bool is_forced) {
  if (const auto process = ProcessHandle::find_by_pid_file(relay.get_pid_path())) {
    RETURN_IF_ERROR(process->send_signal(is_forced ? SIGKILL : SIGTERM));
    if (!process->wait_for_exit(kStopTimeout)) {
      return make_error(ErrorCode::kConflict,
                        "relay {} has not exited: stop its guest first, or pass --force",
                        relay.name);
    }
  }
  if (!is_forced && has_connected_guest(relay)) {
    return make_error(ErrorCode::kConflict,
                      "a guest waits for relay {}: stop that guest first, or pass --force",
                      relay.name);
  }
  if (!is_forced && has_unreleased_guest(relay)) {
    return make_error(ErrorCode::kConflict,
                      "a guest of relay {} may still own its volume: run 'caldera relay start' "
                      "while the gateway is reachable, or pass --force",
                      relay.name);
  }
  return {};
}

}  // namespace caldera::relay
