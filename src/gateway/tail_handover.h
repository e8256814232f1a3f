// Only a map's holder destages its tail. A gateway that cannot do that, although the cluster has
// enough hosts, releases its lease for some seconds so that a worker does.
#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace caldera {

struct AttachmentLease;
class MapView;
class WaitQueue;

struct TailHandover {
  // From the first failure to the handover. It doubles after each handover without progress.
  Duration delay = 5s;
  std::optional<Instant> first_failure_time;
  bool is_started = false;
  // Serves the volume's reads during wait_for_handover(), and has its write buffer. It shows
  // exactly the commits that were answered. May be null.
  std::shared_ptr<MapView> view;
};

// Ends `lease` for a handover if its requested destages have failed for TailHandover::delay.
void record_destage_result(AttachmentLease& lease, const Status& status);

// Waits while a worker destages the tail of `lease`, which has been released. Then leaves the state
// for the next lease in `lease.handover`, and returns the view that has the write buffer.
Task<std::shared_ptr<MapView>> wait_for_handover(AttachmentLease& lease, WaitQueue& view_loaded);

// Asks the shard whether the attachment of the released `lease` still exists, and its map has had
// no later holder. If so, TailHandover::view has been current until this call.
Task<bool> confirm_handover(const AttachmentLease& lease);

}  // namespace caldera
