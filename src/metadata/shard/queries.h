// The read-only requests of a shard. Their contracts are in shard.proto and volume.proto.
#pragma once

#include "metadata/recovery/move_recovery.pb.h"
#include "metadata/recovery/recovery.pb.h"
#include "metadata/shard/shard_state.h"
#include "protocol/snapshot_set.pb.h"

namespace caldera::queries {

Result<proto::MapRoot> load_map(const ShardState& state, const proto::LoadMapRequest& request,
                                size_t page_size);
Result<proto::MapHeader> load_map_header(const ShardState& state,
                                         const proto::LoadMapRequest& request);
Result<proto::FindGarbageResponse> find_garbage(const ShardState& state,
                                                const proto::FindGarbageRequest& request);
Result<proto::GetVolumesResponse> get_volumes(const ShardState& state,
                                              const proto::GetVolumesRequest& request);
Result<proto::GetSnapshotsResponse> get_snapshots(const ShardState& state,
                                                  const proto::TargetsRequest& request);

// A page ends once about `page_size` items have been examined.
Result<proto::ListReferencesResponse> list_references(const ShardState& state,
                                                      const proto::ListReferencesRequest& request,
                                                      size_t page_size);
Result<proto::ListMapsResponse> list_maps(const ShardState& state,
                                          const proto::ListMapsRequest& request, size_t page_size);
Result<proto::ListVolumesResponse> list_volumes(const ShardState& state,
                                                const proto::ListVolumesRequest& request,
                                                size_t page_size);
Result<proto::ListSnapshotsResponse> list_snapshots(const ShardState& state,
                                                    const proto::ListSnapshotsRequest& request,
                                                    size_t page_size);
Result<proto::FindSnapshotSetResponse> find_snapshot_set(
    const ShardState& state, const proto::FindSnapshotSetRequest& request, size_t page_size);

// recovery_queries.cc
Result<proto::ListLinksResponse> list_links(const ShardState& state,
                                            const proto::ListLinksRequest& request,
                                            size_t page_size);
Result<proto::ListMovesResponse> list_moves(const ShardState& state,
                                            const proto::ListMovesRequest& request,
                                            size_t page_size);
Result<proto::RecoverySourceIndex> get_recovery_source(
    const ShardState& state, const proto::GetRecoverySourceRequest& request);

// Calls `visit_item(key, value)`, which returns an item count, for the keys above `start_after`
// until the counts reach `page_size`. Returns the last visited key, or 0 if no key is left.
template <typename Key, typename Value, typename Function>
uint64_t visit_page(const CopyOnWriteTable<Key, Value>& table, Key start_after, size_t page_size,
                    Function visit_item) {
  size_t item_count = 0;
  for (auto position = table.upper_bound(start_after); position != table.end(); ++position) {
    item_count += visit_item(position->first, *position->second);
    if (item_count >= page_size && std::next(position) != table.end()) {
      return position->first.value;
    }
  }
  return 0;
}

}  // namespace caldera::queries
