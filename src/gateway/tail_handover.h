// Only a map's holder destages its tail. A gateway that cannot do that, although the cluster has
// enough hosts, releases its lease for some seconds so that a worker does.
#pragma once

#include <optional>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace caldera {

struct AttachmentLease;

struct TailHandover {
  // From the first failure to the handover. It doubles after each handover without progress.
  Duration delay = 5s;
  std::optional<Instant> first_failure_time;
  bool is_started = false;
};

// Ends `lease` for a handover if its requested destages have failed for TailHandover::delay.
void record_destage_result(AttachmentLease& lease, const Status& status);

// Waits while a worker destages the tail of `lease`, which has been released. Returns the state for
// the next lease.
Task<TailHandover> wait_for_handover(AttachmentLease& lease);

}  // namespace caldera
