#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Runs the next attempt of a snapshot of volumes in several shards, or applies its recorded
// decision. See protocol/volume_group.proto. An error means that the call must be repeated.
Task<Status> advance_snapshot_operation(const ClusterContext& context,
                                        proto::VolumeOperation operation);

}  // namespace caldera
