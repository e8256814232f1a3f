// A shard's part in a snapshot of volumes in several shards. See protocol/volume_group.proto.
#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/volume_group.pb.h"

namespace caldera::commands {

// Not a command. It has no effect if volume `id` has no prepared snapshot.
void discard_prepared_snapshot(ShardState& state, VolumeId id);

Result<proto::BatchResponse> prepare_snapshots(ShardState& state,
                                               const proto::PrepareSnapshotsRequest& request);
// Not a command.
proto::BatchResponse confirm_snapshots(const ShardState& state,
                                       const proto::ConfirmSnapshotsRequest& request);
Result<proto::BatchResponse> resolve_snapshots(ShardState& state,
                                               const proto::ResolveSnapshotsRequest& request);

}  // namespace caldera::commands
