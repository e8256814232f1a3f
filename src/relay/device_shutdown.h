// The end of the mapped devices at the host's shutdown.
//
// systemd takes a file system on such a device for a local one, and would unmount it after the
// network and the relay have stopped. No dependency can reverse that without a cycle. So the stop
// of caldera-devices.service, which precedes theirs, does it instead.
#pragma once

#include "base/result.h"
#include "runtime/clock.h"

namespace caldera::relay {

// Waits until systemd has stopped all units that can stop before the caller's. Then it unmounts,
// flushes and removes every mapped device, and keeps its record. Meanwhile it fails the I/O of a
// device that completes no request for `stall_timeout`. Fails with kConflict, and changes nothing,
// unless the caller is a command of that stop.
Status shut_down_devices(Duration stall_timeout);

}  // namespace caldera::relay
