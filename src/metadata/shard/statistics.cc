#include "metadata/shard/statistics.h"

#include <algorithm>
#include <set>

#include "metadata/shard/table_scan.h"
#include "protocol/map_types.h"

namespace caldera {
namespace {

constexpr Duration kViewTimeout = 200ms;

// Returns the nodes with referenced fragments that are down, retired or not registered.
HashSet<NodeId> find_unavailable_nodes(const ShardState& state, const ClusterClient& cluster,
                                       const proto::GetShardStatisticsRequest& request) {
  const HashSet<uint32_t> down_nodes(request.down_nodes().begin(), request.down_nodes().end());
  HashSet<NodeId> nodes;
  for (const auto& [id, fragment_count] : state.references.get_fragment_counts()) {
    const StorageNode* const node = cluster.find_storage_node(id);
    if (state.retired_nodes.contains(id) || down_nodes.contains(id.value) ||
        (node == nullptr
             ? !cluster.get_storage_nodes().empty()
             : !node->info.is_up() || node->info.state() == proto::NODE_STATE_RETIRED)) {
      nodes.insert(id);
    }
  }
  return nodes;
}

// Whether the view has a node as down that the caller, whose view may be newer, has not listed.
bool has_unlisted_down_node(const ClusterClient& cluster,
                            const proto::GetShardStatisticsRequest& request) {
  const HashSet<uint32_t> down_nodes(request.down_nodes().begin(), request.down_nodes().end());
  return std::ranges::any_of(cluster.get_storage_nodes(), [&](const auto& entry) {
    const proto::StorageNodeInfo& info = entry.second.info;
    return !info.is_up() && info.state() != proto::NODE_STATE_RETIRED &&
           !down_nodes.contains(info.id());
  });
}

// `domains` is null unless an object has several fragments on one host.
void count_degraded_objects(std::span<const TailSegment> segments, const auto& chunks,
                            const HashSet<NodeId>& unavailable_nodes,
                            const FailureDomainMap* domains, proto::ShardStatistics& statistics) {
  const auto is_degraded = [&](const auto& object) {
    FragmentMask lost = object.missing_fragments;
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      lost |= unavailable_nodes.contains(object.placement[index]) ? to_fragment_mask(index) : 0;
    }
    statistics.set_max_lost_fragment_count(
        std::max(statistics.max_lost_fragment_count(), count_fragments(lost)));
    if (domains != nullptr) {
      statistics.set_max_tolerance_deficit(std::max(
          statistics.max_tolerance_deficit(),
          kParityFragmentCount - domains->count_tolerated_failures(object.placement, lost)));
    }
    return lost != 0;
  };
  const uint64_t chunk_count = std::ranges::count_if(chunks, is_degraded);
  const uint64_t segment_count =
      std::ranges::count_if(segments, is_degraded, &TailSegment::segment);
  statistics.set_degraded_chunk_count(statistics.degraded_chunk_count() + chunk_count);
  statistics.set_degraded_segment_count(statistics.degraded_segment_count() + segment_count);
}

// `segments` belong to one map. Only a pin keeps a destaged segment referenced.
uint64_t count_pinned_segments(const ShardState& state, std::span<const TailSegment> segments) {
  if (segments.empty()) {
    return 0;
  }
  const MapState& map = state.maps.get(state.references.find_owner(segments[0].segment.id)->map);
  return std::ranges::count_if(segments, [&](const TailSegment& entry) {
    return entry.last_version <= map.destaged_version;
  });
}

proto::ShardStatistics get_counts(const ShardState& state) {
  proto::ShardStatistics statistics;
  statistics.set_volume_count(state.volumes.size());
  for (const auto& [id, volume] : state.volumes) {
    statistics.set_snapshot_count(statistics.snapshot_count() + volume->snapshots.size());
  }
  statistics.set_map_count(state.maps.size());
  statistics.set_session_count(state.sessions.size());
  statistics.set_chunk_count(state.references.get_chunk_count());
  statistics.set_segment_count(state.references.get_segment_count());
  statistics.set_tail_entry_count(state.tail_entry_count);
  for (const auto& [node, fragment_count] : state.references.get_fragment_counts()) {
    proto::ShardStatistics::NodeReferences& references = *statistics.add_nodes();
    references.set_node(node.value);
    references.set_fragment_count(fragment_count);
  }
  for (const NodeId node : state.sources.get_nodes()) {
    statistics.add_source_nodes(node.value);
  }
  return statistics;
}

proto::ShardStatistics::Parents list_parents(const ShardState& state) {
  proto::ShardStatistics::Parents parents;
  std::set<MapReference> required_versions;
  for (const auto& [id, map] : state.maps) {
    const std::optional<MapReference>& parent = map->parent;
    if (parent && !parent->is_severed() && map->pin_owner != VolumeId() &&
        required_versions.insert(*parent).second) {
      *parents.add_required() = to_proto(*parent);
    }
  }
  std::set<MapReference> pinned_versions;
  for (const auto& [clone, pin] : state.pins) {
    const MapReference version{state.shard, pin->map, pin->version};
    if (pinned_versions.insert(version).second) {
      *parents.add_pinned() = to_proto(version);
    }
  }
  return parents;
}

// Returns a lower bound for the dead blocks in the ranges of `map` that no compaction has counted.
// A map with one version has at most one live block for each address.
uint64_t count_surplus_blocks(const MapState& map) {
  if (!map.retained_versions.empty()) {
    return 0;
  }
  uint64_t live_count = 0;
  uint64_t written_count = 0;  // It keeps the pages of runs out of the result.
  for (const auto& [index, range] : map.ranges) {
    live_count += range->chunks.get_live_block_count();
    written_count += range->get_overwrite_counts().written_block_count;
  }
  return std::min(subtract_saturating(live_count, map.block_count), written_count);
}

// Returns the stored blocks of `map` that may have replaced blocks that still count as live.
uint64_t sum_uncounted_blocks(const MapState& map) {
  uint64_t block_count = map.get_stored_block_count();
  for (const auto& [index, range] : map.ranges) {
    block_count -= range->chunks.get_stored_block_count();
    block_count += std::min(range->get_overwrite_counts().written_block_count,
                            range->chunks.get_live_block_count());
  }
  return block_count;
}

}  // namespace

Task<proto::ShardStatistics> collect_statistics(const ShardState& state, ClusterClient& cluster,
                                                FailureDomainMap& domains,
                                                const proto::GetShardStatisticsRequest& request,
                                                size_t page_size) {
  proto::ShardStatistics statistics = get_counts(state);
  if (request.lists_parents()) {
    *statistics.mutable_parents() = list_parents(state);
  }
  if (request.skips_maps()) {
    co_return statistics;
  }
  domains.update(cluster.get_storage_nodes());
  if (request.layout_hash() != 0 && (request.layout_hash() != domains.get_layout_hash() ||
                                     has_unlisted_down_node(cluster, request))) {
    (void)co_await cluster.refresh_view(get_time() + kViewTimeout);
    domains.update(cluster.get_storage_nodes());
  }
  const HashSet<NodeId> unavailable_nodes = find_unavailable_nodes(state, cluster, request);
  const bool has_degraded_objects =
      !unavailable_nodes.empty() || state.references.get_incomplete_object_count() != 0;
  const ChunkTable::NodeFilter filter(unavailable_nodes);
  statistics.set_has_other_layout(request.layout_hash() != domains.get_layout_hash());
  const auto add_table = [&](std::span<const TailSegment> segments, const ChunkTable& chunks) {
    uint64_t block_count = chunks.get_stored_block_count();
    Exposure exposure = chunks.get_exposure(domains);
    for (const TailSegment& entry : segments) {
      domains.add_exposure(entry.segment.placement, exposure);
      block_count += entry.segment.block_count;
    }
    statistics.set_stored_bytes(statistics.stored_bytes() + block_count * kBlockSize);
    const uint64_t dead_count = chunks.get_stored_block_count() - chunks.get_live_block_count();
    statistics.set_dead_bytes(statistics.dead_bytes() + dead_count * kBlockSize);
    statistics.set_lost_object_count(statistics.lost_object_count() +
                                     chunks.count_chunks_with_lost_rows() +
                                     count_pinned_segments(state, segments));
    statistics.set_host_exposed_count(statistics.host_exposed_count() + exposure.by_host_count);
    statistics.set_rack_exposed_count(statistics.rack_exposed_count() + exposure.by_rack_count);
    if (exposure.by_host_count != 0) {
      count_degraded_objects(segments, chunks, unavailable_nodes, &domains, statistics);
    } else if (has_degraded_objects) {
      count_degraded_objects(segments, chunks.find_affected(filter), unavailable_nodes, nullptr,
                             statistics);
    }
  };
  statistics.set_lost_object_count(std::ranges::count_if(state.maps, [](const auto& entry) {
    return entry.second->parent && entry.second->parent->is_severed();
  }));
  std::optional cursor = TableCursor();
  while ((cursor = scan_tables(state, *cursor, page_size, add_table))) {
    co_await yield_to_loop();
  }
  uint64_t dead_bytes = statistics.dead_bytes();
  for (const auto& [id, map] : state.maps) {
    const uint64_t surplus_count = count_surplus_blocks(*map);
    dead_bytes += surplus_count * kBlockSize;
    statistics.set_uncounted_bytes(statistics.uncounted_bytes() +
                                   subtract_saturating(sum_uncounted_blocks(*map), surplus_count) *
                                       kBlockSize);
  }
  statistics.set_dead_bytes(std::min(dead_bytes, statistics.stored_bytes()));
  co_return statistics;
}

}  // namespace caldera
