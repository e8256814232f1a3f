#pragma once

#include <map>

#include "relay/relay.h"

namespace caldera::relay {

// The child process with which a DeviceSupervisor calls KernelDevice::set_size().
Status run_device_resize(const Relay& relay, const std::string& export_name, uint64_t size_bytes);

// Acts for the mapped devices among the guests of a relay, which have no process that could: it
// replaces a lost connection, grows a device with its volume, and reports the removal of one.
class DeviceSupervisor {
 public:
  // Serves a new connection of the guest with `instance_id`, which has no handshake.
  using ConnectionResumer = std::function<void(FileDescriptor socket, uint64_t instance_id)>;

  DeviceSupervisor(const Relay& relay, RelayServer& server, ConnectionResumer resume_connection)
      : relay_(relay), server_(server), resume_connection_(std::move(resume_connection)) {}

  // Call when a guest may have been added. Supervision ends with the last device.
  void ensure_running();

 private:
  struct DeviceState {
    uint64_t size_bytes = 0;
    std::string last_error;
  };

  Task<> supervise_devices();
  Status grow_device(const GuestRecord& guest, DeviceState& state);
  bool is_resize_running();
  Status restore_connection(const GuestRecord& guest);

  const Relay& relay_;
  RelayServer& server_;
  ConnectionResumer resume_connection_;
  pid_t resize_pid_ = 0;  // Of a child process that has not been reaped.
  TaskScope task_;
};

}  // namespace caldera::relay
