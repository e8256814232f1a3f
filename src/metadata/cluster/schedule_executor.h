#pragma once

#include "metadata/cluster/cluster_time.h"

namespace caldera {

// Starts the runs of the snapshot schedules when they are due, and carries them out in the shards,
// until it is cancelled. Run it while this replica leads.
//
// A run starts with one log entry, whose index identifies it. The next leader repeats its requests,
// and a shard ignores those of a run that it has already taken or that is superseded. Runs that
// were missed are replaced by one.
Task<> execute_snapshot_schedules(ClusterContext context);

// Returns the command that sets a schedule whose first run is the next one due after `time`.
Result<proto::ClusterCommand> make_set_schedule_command(
    const proto::SnapshotSchedule::Settings& settings, ClusterTime time);

}  // namespace caldera
