#include "relay/kernel_device.h"

#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <charconv>
#include <csignal>
#include <sstream>
#include <thread>

#include "base/log.h"
#include "base/scope_exit.h"
#include "nbd/wire.h"
#include "os/files.h"
#include "relay/host.h"

namespace caldera::relay {
namespace {

constexpr std::string_view kDeviceNamePrefix = "nbd";
constexpr uint64_t kSectorSize = 512;
constexpr Duration kRemovalRetryDelay = 100ms;

// The kernel has no value for an unlimited wait.
constexpr uint64_t kReconnectionTimeoutSeconds = std::chrono::years(100) / 1s;

// The default of Linux 6.1. With the larger one of later kernels, a full queue of waiting writes
// would exceed both the send buffer and the relay's memory limit, behind which it sees no read.
constexpr size_t kMaxRequestSize = 128 * kKiB;

// Holds a full queue of requests of that size. A send that blocks delays its submitter and a
// disconnection, and before Linux 6.14 a signal during one can break the connection.
constexpr int kSendBufferSize = 32 * kMiB;

std::string format_device_name(uint32_t index) {
  return fmt::format("{}{}", kDeviceNamePrefix, index);
}

// Returns an empty string if the attribute does not exist.
std::string read_attribute(const std::string& device_name, const char* attribute) {
  const std::string text =
      read_file(fmt::format("/sys/block/{}/{}", device_name, attribute)).value_or("");
  return text.substr(0, text.find('\n'));
}

Status limit_request_size(uint32_t index) {
  const std::filesystem::path path =
      fmt::format("/sys/block/{}/queue/max_sectors_kb", format_device_name(index));
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY));
  if (dprintf(file.get_value(), "%zu\n", kMaxRequestSize / kKiB) < 0) {
    return make_file_error("write", path);
  }
  return {};
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

int store_reply_index(nl_msg* reply, void* index) {
  if (const nlattr* const attribute =
          nlmsg_find_attr(nlmsg_hdr(reply), GENL_HDRLEN, NBD_ATTR_INDEX)) {
    *static_cast<uint32_t*>(index) = nla_get_u32(attribute);
  }
  return NL_OK;
}

}  // namespace

class KernelDevice::Request {
 public:
  explicit Request(uint8_t command) {
    CALDERA_ASSERT(message_ && genlmsg_put(message_.get(), NL_AUTO_PORT, NL_AUTO_SEQ, 0, 0, 0,
                                           command, NBD_GENL_VERSION) != nullptr);
  }

  template <std::integral Number>
  Request& add_number(int attribute, Number value) {
    return add_bytes(attribute, &value, sizeof(value));
  }

  Request& add_backend(const std::string& backend) {
    return add_bytes(NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str(), backend.size() + 1);
  }

  Request& add_socket(const FileDescriptor& socket) {
    setsockopt(socket.get_value(), SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferSize,
               sizeof(kSendBufferSize));
    nlattr* const list = nla_nest_start(message_.get(), NBD_ATTR_SOCKETS);
    nlattr* const item = nla_nest_start(message_.get(), NBD_SOCK_ITEM);
    add_number<uint32_t>(NBD_SOCK_FD, socket.get_value());
    nla_nest_end(message_.get(), item);
    nla_nest_end(message_.get(), list);
    return *this;
  }

  // `operation` completes "cannot" in an error. `reply_index` is for NBD_CMD_CONNECT.
  Status send_message(std::string_view operation, uint32_t* reply_index = nullptr) {
    const std::unique_ptr<nl_sock, decltype(&nl_socket_free)> socket(nl_socket_alloc(),
                                                                     nl_socket_free);
    int result = socket ? genl_connect(socket.get()) : -NLE_NOMEM;
    if (result >= 0) {
      result = genl_ctrl_resolve(socket.get(), NBD_GENL_FAMILY_NAME);
    }
    if (result >= 0) {
      nlmsg_hdr(message_.get())->nlmsg_type = result;
      if (reply_index != nullptr) {
        nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, store_reply_index,
                            reply_index);
      }
      result = nl_send_auto(socket.get(), message_.get());
    }
    if (result >= 0) {
      result = nl_wait_for_ack(socket.get());
    }
    if (result < 0) {
      return make_error(ErrorCode::kIo, "cannot {}: {}", operation, nl_geterror(result));
    }
    return {};
  }

 private:
  Request& add_bytes(int attribute, const void* bytes, size_t size) {
    CALDERA_ASSERT(nla_put(message_.get(), attribute, size, bytes) == 0);
    return *this;
  }

  std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message_{nlmsg_alloc(), nlmsg_free};
};

Status load_nbd_driver() {
  if (!is_present("/sys/module/nbd") && !run_program({"modprobe", "nbd"})) {
    return make_error(ErrorCode::kUnsupported, "cannot load the kernel module nbd");
  }
  return {};
}

// An acknowledged write is durable, so the device has no write cache, and gets no flushes.
// The kernel announces a device before it shows the backend, by which the package's udev rule
// recognizes it. So the device is empty until then.
Result<KernelDevice> KernelDevice::create(std::string backend, const FileDescriptor& socket,
                                          uint64_t size_bytes, bool is_read_only) {
  const uint64_t flags =
      nbd::kExportHasFlags |
      (is_read_only ? nbd::kExportReadOnly : nbd::kExportSendTrim | nbd::kExportSendWriteZeroes);
  uint32_t index = 0;
  RETURN_IF_ERROR(Request(NBD_CMD_CONNECT)
                      .add_backend(backend)
                      .add_socket(socket)
                      .add_number(NBD_ATTR_SIZE_BYTES, uint64_t{0})
                      .add_number(NBD_ATTR_BLOCK_SIZE_BYTES, kSectorSize)
                      .add_number(NBD_ATTR_SERVER_FLAGS, flags)
                      .add_number(NBD_ATTR_TIMEOUT, uint64_t{0})
                      .add_number(NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectionTimeoutSeconds)
                      .send_message("create an NBD device", &index));
  KernelDevice device(index, std::move(backend));
  if (!device.is_present()) {
    std::ignore = Request(NBD_CMD_DISCONNECT).add_number(NBD_ATTR_INDEX, index).send_message("");
    return make_error(ErrorCode::kUnsupported, "a mapped device needs Linux 5.14, and /sys");
  }
  if (const Status status = limit_request_size(index); !status) {  // /sys may be read-only.
    log_warning("request size not limited", {{"error", status.error()}});
  }
  if (const Status status = device.set_size(size_bytes); !status) {
    std::ignore = device.disconnect();
    return std::unexpected(status.error());
  }
  return device;
}

std::optional<KernelDevice> KernelDevice::find_by_backend(const std::string& backend) {
  const std::vector<KernelDevice> devices = list_by_backend_prefix(backend);
  const auto device = std::ranges::find(devices, backend, &KernelDevice::backend_);
  return device == devices.end() ? std::nullopt : std::optional(*device);
}

std::vector<KernelDevice> KernelDevice::list_by_backend_prefix(std::string_view prefix) {
  std::vector<KernelDevice> devices;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDeviceNamePrefix)) {
      continue;
    }
    const auto index = parse_number<uint32_t>(name.substr(kDeviceNamePrefix.size()));
    if (std::string backend = read_attribute(name, "backend");
        index && backend.starts_with(prefix)) {
      devices.push_back(KernelDevice(*index, std::move(backend)));
    }
  }
  return devices;
}

bool KernelDevice::has_backend(const std::filesystem::path& path) {
  return !read_attribute(path.filename(), "backend").empty();
}

std::filesystem::path KernelDevice::get_path() const {
  return "/dev/" + format_device_name(index_);
}

bool KernelDevice::is_present() const {
  return read_attribute(format_device_name(index_), "backend") == backend_;
}

Result<uint64_t> KernelDevice::read_size() const {
  const auto sector_count =
      parse_number<uint64_t>(read_attribute(format_device_name(index_), "size"));
  if (!sector_count) {
    return make_error(ErrorCode::kIo, "cannot read the size of {}", get_path().string());
  }
  return *sector_count * kSectorSize;
}

std::optional<std::string> KernelDevice::read_pending_request_state() const {
  // Indexes of fields in the attribute "stat". The others include times that grow during a wait.
  constexpr size_t kReadCountIndex = 0;
  constexpr size_t kWriteCountIndex = 4;
  constexpr size_t kInFlightCountIndex = 8;
  constexpr size_t kDiscardCountIndex = 11;
  std::istringstream text(read_attribute(format_device_name(index_), "stat"));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(text), {});
  if (fields.size() <= kDiscardCountIndex || fields[kInFlightCountIndex] == "0") {
    return std::nullopt;
  }
  return fmt::format("{} {} {} {}", fields[kReadCountIndex], fields[kWriteCountIndex],
                     fields[kDiscardCountIndex], fields[kInFlightCountIndex]);
}

Status KernelDevice::set_size(uint64_t size_bytes) const {
  return make_request(NBD_CMD_RECONFIGURE)
      .add_number(NBD_ATTR_SIZE_BYTES, size_bytes)
      .send_message("resize " + get_path().string());
}

Status KernelDevice::replace_socket(const FileDescriptor& socket) const {
  return make_request(NBD_CMD_RECONFIGURE)
      .add_socket(socket)
      .send_message("reconnect " + get_path().string());
}

Status KernelDevice::remove_if_unused(Duration timeout) const {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;) {
    // Its error may only mean that the last close has just disconnected the device.
    const Status status = try_remove();
    if (is_present()) {
      std::this_thread::sleep_for(kRemovalRetryDelay);
    }
    if (!is_present()) {
      return {};
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      RETURN_IF_ERROR(status);
      return make_error(ErrorCode::kConflict, "{} is in use", get_path().string());
    }
  }
}

// Only the kernel knows whether a device is open: O_EXCL detects a mount, but not QEMU. So the
// device is told to remove itself at its last close, and is then opened and closed. That setting
// must not outlive this process.
Status KernelDevice::try_remove() const {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const ScopeExit restore_signals(
      [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); });
  RETURN_IF_ERROR(set_removal_at_last_close(true));
  std::ignore = open_file(get_path(), O_RDONLY);
  return is_present() ? set_removal_at_last_close(false) : Status();
}

Status KernelDevice::disconnect() const {
  return make_request(NBD_CMD_DISCONNECT).send_message("disconnect " + get_path().string());
}

// The kernel refuses to reconfigure a device that has another backend.
KernelDevice::Request KernelDevice::make_request(uint8_t command) const {
  Request request(command);
  request.add_number(NBD_ATTR_INDEX, index_).add_backend(backend_);
  return request;
}

Status KernelDevice::set_removal_at_last_close(bool is_enabled) const {
  return make_request(NBD_CMD_RECONFIGURE)
      .add_number<uint64_t>(NBD_ATTR_CLIENT_FLAGS, is_enabled ? NBD_CFLAG_DISCONNECT_ON_CLOSE : 0)
      .send_message("reconfigure " + get_path().string());
}

}  // namespace caldera::relay
