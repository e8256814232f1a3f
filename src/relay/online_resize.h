// QEMU reads the size of an NBD node once. To show a guest a larger volume, a new node replaces it
// below the raw node that the guest's device uses.
#pragma once

#include "relay/qemu_monitor.h"

namespace caldera::relay {

// For how long QEMU waits for a relay that has been killed, before the guest gets I/O errors.
inline constexpr int kQemuReconnectDelaySeconds = 86400;

struct GuestDisk {
  std::string node_name;
  uint64_t previous_size_bytes = 0;
  uint64_t size_bytes = 0;
};

// Gives each writable disk that the guest has from a relay the current size of its volume. It
// completes an earlier call that was interrupted. kNotFound: no disk is from a relay. kConflict:
// the guest is migrating, or a disk has failed, which does not keep the others from growing.
Result<std::vector<GuestDisk>> resize_guest_disks(const QemuMonitor& run_command);

}  // namespace caldera::relay
