#include "relay/device_supervisor.h"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/log.h"
#include "os/process.h"
#include "relay/mapped_device.h"

namespace caldera::relay {
namespace {

constexpr Duration kCheckInterval = 500ms;

bool is_open_device(const GuestRecord& guest) { return guest.is_device() && !guest.is_closed; }

}  // namespace

Status run_device_resize(const Relay& relay, const std::string& export_name, uint64_t size_bytes) {
  const std::optional<KernelDevice> device = find_kernel_device(relay, export_name);
  if (!device) {
    return make_error(ErrorCode::kNotFound, "relay {} has no device with export name {:?}",
                      relay.name, export_name);
  }
  ASSIGN_OR_RETURN(const uint64_t current_size_bytes, device->read_size());
  return current_size_bytes < size_bytes ? device->set_size(size_bytes) : Status();
}

void DeviceSupervisor::ensure_running() {
  if (task_.empty() && std::ranges::any_of(server_.get_guests(), is_open_device)) {
    // Otherwise an allocation of this process could wait for the writeback that it has to serve.
    prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
    task_.spawn(supervise_devices());
  }
}

Task<> DeviceSupervisor::supervise_devices() {
  std::map<uint64_t, DeviceState> states;  // By instance.
  do {
    std::map<uint64_t, DeviceState> previous_states = std::exchange(states, {});
    for (const GuestRecord& guest : GuestRecords(server_.get_guests())) {
      if (!is_open_device(guest)) {
        continue;
      }
      DeviceState& state = states[guest.instance_id] = previous_states[guest.instance_id];
      const Status status =
          guest.device_count == 0 ? restore_connection(guest) : grow_device(guest, state);
      const std::string error = status ? "" : status.error().message;
      if (std::exchange(state.last_error, error) != error && !status) {
        log_warning("mapped device not updated, retrying", {{"error", status.error()}});
      }
    }
    co_await sleep_for(kCheckInterval);
  } while (std::ranges::any_of(server_.get_guests(), is_open_device));
}

// The kernel creates the device after the handshake, so it may not exist yet. A thread would not
// do for the resize: after a SIGKILL, it would keep the next relay from serving the requests.
Status DeviceSupervisor::grow_device(const GuestRecord& guest, DeviceState& state) {
  if (is_resize_running() || guest.size_bytes <= state.size_bytes) {
    return {};
  }
  if (const std::optional<KernelDevice> device = find_kernel_device(relay_, guest.export_name)) {
    ASSIGN_OR_RETURN(state.size_bytes, device->read_size());
    if (state.size_bytes < guest.size_bytes) {
      ASSIGN_OR_RETURN(
          const ProcessHandle process,
          ProcessHandle::spawn({"/proc/self/exe", "relay", "resize", relay_.name, guest.export_name,
                                "--size", std::to_string(guest.size_bytes)},
                               relay_.get_log_path()));
      resize_pid_ = process.get_pid();
    }
  }
  return {};
}

bool DeviceSupervisor::is_resize_running() {
  if (resize_pid_ != 0 && waitpid(resize_pid_, nullptr, WNOHANG) != 0) {
    resize_pid_ = 0;
  }
  return resize_pid_ != 0;
}

// The instance stays the same, so the volume keeps its owner. The kernel resends each unanswered
// request at its next check for stuck ones, within 30 s.
Status DeviceSupervisor::restore_connection(const GuestRecord& guest) {
  const bool may_create_device = open_process(guest.process).has_value();
  const std::optional<KernelDevice> device = find_kernel_device(relay_, guest.export_name);
  if (!device) {
    if (!may_create_device) {
      server_.record_device_removal(guest.instance_id);
    }
    return {};
  }
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, descriptors.data()) != 0) {
    return make_system_error(errno, "cannot create a socket pair");
  }
  FileDescriptor relay_socket(descriptors[0]);
  RETURN_IF_ERROR(device->replace_socket(FileDescriptor(descriptors[1])));
  resume_connection_(std::move(relay_socket), guest.instance_id);
  return {};
}

}  // namespace caldera::relay
