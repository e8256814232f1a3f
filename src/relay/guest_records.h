// The file in which a relay records its guests.
#pragma once

#include <list>

#include "relay/guest_process.h"
#include "relay/relay_files.h"

namespace caldera::relay {

// One process's use of one URI, from its first connection until the gateway has confirmed the
// release of its ownership.
struct GuestRecord {
  // A mapped device outlives `process`, which has passed its connection to the kernel.
  bool is_device() const { return export_name.contains(kDeviceTokenSeparator); }

  uint64_t instance_id = 0;  // Random. 0 for the writer of a relay of release 0.3.0.
  ProcessId process;
  std::string export_name;               // The local name that always selects its URI.
  bool uses_default_export = false;      // It connects with an empty export name, as libvirt does.
  bool has_requested_ownership = false;  // Or has been registered, so it needs a release.
  bool has_been_fenced = false;          // Permanent, unless `is_fence_reversible` is set.
  bool is_displaced = false;             // By a relay of release 0.3.0, unknown to the gateway.
  bool has_exited = false;
  bool is_closed = false;     // Only its release remains, so `instance_id` must not write again.
  bool is_connected = false;  // Stays set if the relay is killed.
  uint32_t connection_count = 0;
  uint32_t lost_connection_count = 0;  // Ended without DISC, and not yet replaced.
  uint64_t size_bytes = 0;             // As of its last handshake. Current for a device.
  // A file of release 0.4.0 lacks these.
  bool has_acquired_ownership = false;
  bool is_waiting = false;  // It has sent a write, and has not acquired the ownership.
  // A relay of release 0.4.0 has set `has_been_fenced`, and kept it if a handover removed the
  // fence.
  bool is_fence_reversible = false;
  bool was_disconnected_by_relay = false;  // So a close by the guest may not be its last one.

  // The file lacks these.
  uint32_t device_count = 0;  // The connections and the handshakes.
  bool is_stored = false;
};

using GuestRecords = std::list<GuestRecord>;

// All recorded connections count as lost, and the guests of an earlier boot are closed. Includes
// the guests of a relay of release 0.3.0. Fails with kCorrupt.
Result<GuestRecords> load_guests(const Relay& relay);

// The file is durable, because the ownership of its guests must be released after a power loss.
Status store_guests(const Relay& relay, const GuestRecords& guests);

// Whether a process that may be running is connected to `relay`, or was when that was killed.
bool has_connected_guest(const Relay& relay);

// Whether a guest of `relay` may be running, with or without a connection.
bool has_running_guest(const Relay& relay);

// Whether a guest of `relay` may own its volume.
bool has_unreleased_guest(const Relay& relay);

// Removes a stopped relay whose attachment may still exist. If one of its guests may reconnect, or
// may own the volume, the URIs and guests remain for the next relay of that name. A later call
// deletes them once the guests have exited.
void remove_relay_files(const Relay& relay);

}  // namespace caldera::relay
