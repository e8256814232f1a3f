#pragma once

#include <string>

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Returns the name of the snapshots of the last run of `schedule`.
std::string format_snapshot_name(const proto::SnapshotSchedule& schedule);

// Takes the snapshots of that run, deletes the expired ones, and records the end of the run. A
// repeated call takes no snapshot twice.
Task<Status> attempt_schedule_run(const ClusterContext& context,
                                  const proto::SnapshotSchedule& schedule);

}  // namespace caldera
