#include "relay/mapped_device.h"

#include <fcntl.h>

#include <random>
#include <thread>

#include "nbd/client_negotiation.h"
#include "os/files.h"
#include "protocol/client_tag.h"
#include "relay/json.h"
#include "relay/relay_control.h"
#include "runtime/uring/event_loop.h"
#include "runtime/uring/socket_stream.h"

namespace caldera::relay {
namespace {

constexpr const char* kLinkDirectory = "/dev/caldera";
constexpr std::string_view kBackendPrefix = "caldera:";  // Also in the package's udev rule.
constexpr Duration kSizePollInterval = 20ms;
constexpr Duration kMinAuthorityCheckTimeout = 3s;

struct RelayConnection {
  FileDescriptor socket;
  nbd::ExportDescriptor descriptor;
};

std::filesystem::path get_record_directory() { return get_relay_directory() / "devices"; }

// A volume name may end like the temporary file of write_file().
std::filesystem::path get_record_path(const std::string& name) {
  return get_record_directory() / (name + ".json");
}

// Each device has its own, because a libvirt domain gets the last URI of the attachment's relay.
// A device names its URI in its export name, so two clusters may share the relay's name.
Result<Relay> get_relay(const MappedDevice& device) {
  ASSIGN_OR_RETURN(const nbd::Uri uri, nbd::parse_uri(device.uri));
  ASSIGN_OR_RETURN(const ExportName export_name, parse_export_name(uri.export_name));
  ASSIGN_OR_RETURN(const Relay relay, Relay::from_uri_address(uri, /*is_read_only=*/false));
  return Relay{fmt::format("{}-d{}", relay.name, get_client_number(export_name.client))};
}

std::string format_backend(const Relay& relay, const std::string& export_name) {
  return fmt::format("{}{}:{}", kBackendPrefix, relay.name, export_name);
}

Task<Result<RelayConnection>> connect_to_relay(Network& network, std::string socket_path,
                                               std::string export_name) {
  CO_ASSIGN_OR_RETURN(auto stream,
                      co_await nbd::connect_to_server(network, {.host = std::move(socket_path)},
                                                      nbd::kHandshakeFixedNewstyle, nullptr));
  FileDescriptor socket(
      fcntl(dynamic_cast<uring::SocketStream&>(*stream).get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!socket.is_open()) {
    co_return make_system_error(errno, "cannot duplicate the relay's socket");
  }
  CO_ASSIGN_OR_RETURN(const auto client,
                      co_await nbd::Client::open_export(std::move(stream),
                                                        {.export_name = std::move(export_name)}));
  co_return RelayConnection{std::move(socket), client->get_descriptor()};
}

// Another program may have removed a device, and the kernel gives its index to the next one.
void remove_dangling_links() {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(kLinkDirectory, error)) {
    if (!KernelDevice::has_backend(std::filesystem::read_symlink(entry.path(), error))) {
      unlink(entry.path().c_str());
    }
  }
}

Status ensure_link(const std::filesystem::path& path, const KernelDevice& device) {
  std::error_code error;
  if (std::filesystem::read_symlink(path, error) == device.get_path()) {
    return {};
  }
  RETURN_IF_ERROR(ensure_directory(kLinkDirectory, FileSync::kDeferred));
  std::filesystem::permissions(kLinkDirectory, std::filesystem::perms(0755), error);
  if (symlink(device.get_path().c_str(), path.c_str()) != 0) {
    return make_file_error("create the link", path);
  }
  return {};
}

Status store_record(const MappedDevice& device) {
  const Json document = {{"uri", device.uri},
                         {"authority_certificate", device.authority_certificate},
                         {"export_name", device.export_name}};
  return write_file(get_record_path(device.name),
                    document.dump(2, ' ', false, Json::error_handler_t::replace), kPrivateFileMode);
}

Result<RelayEndpoint> ensure_relay(const Relay& relay, const MappedDevice& device) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_relay_directory());
  relay.add_known_gateways(device.failover_addresses);
  return add_uri_to_relay(relay, device.uri, device.authority_certificate, /*socket_owner=*/{});
}

Result<KernelDevice> create_kernel_device(MappedDevice& device, const Relay& relay,
                                          const RelayEndpoint& endpoint, Duration timeout) {
  std::random_device entropy;
  device.export_name =
      fmt::format("{}{}{:0{}x}", endpoint.export_name, kDeviceTokenSeparator,
                  std::uniform_int_distribution<uint64_t>()(entropy), kDeviceTokenLength);
  RETURN_IF_ERROR(store_record(device));
  ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  auto reply = loop->run(run_until_deadline(
      connect_to_relay(loop->get_network(), endpoint.socket_path, device.export_name),
      get_time() + timeout));
  if (!reply) {
    return make_error(ErrorCode::kUnavailable, "relay {} has not opened the volume in {} s",
                      relay.name, timeout / 1s);
  }
  ASSIGN_OR_RETURN(const RelayConnection connection, *std::move(reply));
  remove_dangling_links();
  return KernelDevice::create(format_backend(relay, device.export_name), connection.socket,
                              connection.descriptor.size,
                              (connection.descriptor.flags & nbd::kExportReadOnly) != 0);
}

// The relay grows the device.
Status wait_for_current_size(const MappedDevice& device, const KernelDevice& kernel_device,
                             Duration timeout) {
  ASSIGN_OR_RETURN(const nbd::ExportInfo info, device.query_gateway(timeout));
  for (Duration elapsed{}; elapsed < timeout; elapsed += kSizePollInterval) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, kernel_device.read_size());
    if (size_bytes >= info.descriptor.size) {
      return {};
    }
    std::this_thread::sleep_for(kSizePollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "{} has not grown to {} bytes in {} s",
                    device.get_path().string(), info.descriptor.size.value(), timeout / 1s);
}

}  // namespace

Result<FileDescriptor> lock_mapped_devices() {
  if (geteuid() != 0) {
    return make_error(ErrorCode::kPermissionDenied, "only root can map and unmap devices");
  }
  RETURN_IF_ERROR(lock_relay_directory());
  RETURN_IF_ERROR(ensure_directory(get_record_directory()));
  return lock_directory(get_record_directory());
}

Result<MappedDevice> MappedDevice::load_record(const std::string& name) {
  const std::filesystem::path path = get_record_path(name);
  if (!is_present(path)) {
    return make_error(ErrorCode::kNotFound, "'{}' is not mapped on this host", name);
  }
  ASSIGN_OR_RETURN(const std::string text, read_file(path));
  try {
    const Json record = Json::parse(text);
    return MappedDevice{.name = name,
                        .uri = record.at("uri"),
                        .authority_certificate = record.at("authority_certificate"),
                        .export_name = record.at("export_name")};
  } catch (const Json::exception&) {  // Its message may quote a secret.
    return make_error(ErrorCode::kCorrupt, "{} is damaged: delete it after the next reboot",
                      path.string());
  }
}

Result<std::vector<MappedDevice>> MappedDevice::load_all_records() {
  std::vector<MappedDevice> devices;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(get_record_directory(), error)) {
    if (entry.path().extension() != ".json") {
      continue;
    }
    if (Result<MappedDevice> device = load_record(entry.path().stem())) {
      devices.push_back(*std::move(device));
    } else if (!has_error(device, ErrorCode::kNotFound)) {
      return std::unexpected(std::move(device).error());
    }
  }
  std::ranges::sort(devices, {}, &MappedDevice::name);
  return devices;
}

std::filesystem::path MappedDevice::get_path() const {
  return std::filesystem::path(kLinkDirectory) / name;
}

std::optional<KernelDevice> MappedDevice::find_kernel_device() const {
  const Result<Relay> relay = get_relay(*this);
  return relay ? relay::find_kernel_device(*relay, export_name) : std::nullopt;
}

Result<nbd::ExportInfo> MappedDevice::query_gateway(Duration timeout) const {
  ASSIGN_OR_RETURN(const Relay relay, get_relay(*this));
  return query_export(uri, authority_certificate,
                      nbd::KnownGateways{.addresses = relay.load_known_gateways(),
                                         .cluster_tag = relay.load_cluster_tag()},
                      timeout);
}

// A query with the wrong authority lasts until its timeout, so both get short ones first.
Status MappedDevice::select_authority(const std::string& previous_certificate, Duration timeout) {
  const std::string requested_certificate = authority_certificate;
  for (Duration check_timeout = kMinAuthorityCheckTimeout;; check_timeout *= 2) {
    Result<nbd::ExportInfo> info;
    for (const std::string& certificate : {requested_certificate, previous_certificate}) {
      authority_certificate = certificate;
      info = query_gateway(check_timeout);
      if (info || has_error(info, ErrorCode::kPermissionDenied)) {
        return {};
      }
    }
    timeout -= 2 * check_timeout;
    if (!has_error(info, ErrorCode::kUnavailable) || timeout <= Duration()) {
      return std::unexpected(info.error());
    }
  }
}

Status MappedDevice::ensure_device(Duration timeout) {
  RETURN_IF_ERROR(load_nbd_driver());
  RETURN_IF_ERROR(store_record(*this));
  ASSIGN_OR_RETURN(const Relay relay, get_relay(*this));
  ASSIGN_OR_RETURN(const RelayEndpoint endpoint, ensure_relay(relay, *this));
  if (const std::optional<KernelDevice> device = find_kernel_device()) {
    RETURN_IF_ERROR(ensure_link(get_path(), *device));
    return wait_for_current_size(*this, *device, timeout);
  }
  ASSIGN_OR_RETURN(const KernelDevice device,
                   create_kernel_device(*this, relay, endpoint, timeout));
  return ensure_link(get_path(), device);
}

Status MappedDevice::remove_device(bool is_forced) const {
  if (const std::optional<KernelDevice> device = find_kernel_device()) {
    const Status status =
        is_forced ? device->disconnect() : device->remove_if_unused(kLastCloseTimeout);
    if (has_error(status, ErrorCode::kConflict)) {
      return make_error(ErrorCode::kConflict,
                        "{}: unmount or close it first, or pass --force, which fails its I/O",
                        status.error());
    }
    RETURN_IF_ERROR(status);
    if (std::error_code error;
        std::filesystem::read_symlink(get_path(), error) == device->get_path()) {
      unlink(get_path().c_str());
    }
  }
  remove_dangling_links();
  return {};
}

Status MappedDevice::remove_record() const {
  const std::filesystem::path path = get_record_path(name);
  if (unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_file_error("delete", path);
  }
  return {};
}

std::optional<KernelDevice> find_kernel_device(const Relay& relay, const std::string& export_name) {
  return KernelDevice::find_by_backend(format_backend(relay, export_name));
}

std::vector<KernelDevice> list_kernel_devices() {
  return KernelDevice::list_by_backend_prefix(kBackendPrefix);
}

}  // namespace caldera::relay
