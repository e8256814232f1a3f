#pragma once

#include <string>

#include "metadata/cluster/cluster_context.h"
#include "protocol/snapshot_set.h"

namespace caldera {

// Returns the name of the snapshots of the last run of `schedule`.
std::string format_snapshot_name(const proto::SnapshotSchedule& schedule);

// Takes the snapshots of that run, deletes the expired ones, and records the end of the run. A
// repeated call takes no snapshot twice.
Task<Status> attempt_schedule_run(const ClusterContext& context,
                                  const proto::SnapshotSchedule& schedule,
                                  SnapshotSetProgress& progress);

// Ends the schedule's last run, and reports all but `created_count` of its volumes as skipped.
Task<Status> abandon_schedule_run(const ClusterContext& context, proto::SnapshotSchedule schedule,
                                  uint64_t created_count);

}  // namespace caldera
