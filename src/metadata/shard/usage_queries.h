// Assigns the usage of maps to volumes and snapshots. The contracts are in usage.proto.
#pragma once

#include "metadata/shard/shard_state.h"

namespace caldera::queries {

// Adds the map `id`, and its ancestors from before a rollback or a narrowing.
void add_map_chain(const ShardState& state, MapId id, std::set<MapId>& maps);

// Includes the maps from before a rollback that no snapshot shows any more.
std::set<MapId> list_volume_maps(const ShardState& state, const VolumeState& volume);

// Sets `stored_bytes`, `usage` and `snapshot_used_bytes` of `info`.
void describe_volume_usage(const ShardState& state, const VolumeState& volume,
                           proto::VolumeInfo& info);

Result<proto::ListUsageResponse> list_usage(const ShardState& state,
                                            const proto::ListUsageRequest& request,
                                            size_t page_size);

}  // namespace caldera::queries
