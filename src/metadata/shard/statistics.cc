#include "metadata/shard/statistics.h"

#include <algorithm>

#include "chunk/rack_map.h"
#include "metadata/shard/table_scan.h"

namespace caldera {
namespace {

// Returns the nodes with referenced fragments that are down or retired.
HashSet<NodeId> find_unavailable_nodes(const ShardState& state, const ClusterClient& cluster,
                                       const proto::GetShardStatisticsRequest& request) {
  HashSet<NodeId> nodes;
  for (const auto& [id, fragment_count] : state.references.get_fragment_counts()) {
    const StorageNode* const node = cluster.find_storage_node(id);
    if (state.retired_nodes.contains(id) ||
        std::ranges::count(request.down_nodes(), id.value) != 0 ||
        (node != nullptr &&
         (!node->info.is_up() || node->info.state() == proto::NODE_STATE_RETIRED))) {
      nodes.insert(id);
    }
  }
  return nodes;
}

void count_degraded_objects(std::span<const TailSegment> segments, const ChunkTable& chunks,
                            const HashSet<NodeId>& unavailable_nodes,
                            proto::ShardStatistics& statistics) {
  const auto is_degraded = [&](const auto& object) {
    uint32_t lost_count = 0;
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      lost_count += (object.missing_fragments >> index & 1U) != 0 ||
                    unavailable_nodes.contains(object.placement[index]);
    }
    statistics.set_max_lost_fragment_count(
        std::max(statistics.max_lost_fragment_count(), lost_count));
    return lost_count != 0;
  };
  const uint64_t chunk_count = std::ranges::count_if(chunks, is_degraded);
  const uint64_t segment_count =
      std::ranges::count_if(segments, is_degraded, &TailSegment::segment);
  statistics.set_degraded_chunk_count(statistics.degraded_chunk_count() + chunk_count);
  statistics.set_degraded_segment_count(statistics.degraded_segment_count() + segment_count);
}

uint64_t count_exposed_chunks(const ChunkTable& chunks, const RackMap& racks) {
  return std::ranges::count_if(chunks, [&](const Chunk& chunk) {
    return racks.find_exposed_fragments(chunk.placement) != 0;
  });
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
  return statistics;
}

}  // namespace

Task<proto::ShardStatistics> collect_statistics(const ShardState& state,
                                                const ClusterClient& cluster,
                                                const proto::GetShardStatisticsRequest& request,
                                                size_t page_size) {
  proto::ShardStatistics statistics = get_counts(state);
  if (request.skips_maps()) {
    co_return statistics;
  }
  const HashSet<NodeId> unavailable_nodes = find_unavailable_nodes(state, cluster, request);
  const bool has_degraded_objects =
      !unavailable_nodes.empty() || state.references.get_incomplete_object_count() != 0;
  const RackMap racks =
      request.counts_exposed_chunks() ? RackMap(cluster.get_storage_nodes()) : RackMap();
  const auto add_table = [&](std::span<const TailSegment> segments, const ChunkTable& chunks) {
    uint64_t block_count = chunks.get_stored_block_count();
    for (const TailSegment& entry : segments) {
      block_count += entry.segment.block_count;
    }
    statistics.set_stored_bytes(statistics.stored_bytes() + block_count * kBlockSize);
    const uint64_t dead_count = chunks.get_stored_block_count() - chunks.get_live_block_count();
    statistics.set_dead_bytes(statistics.dead_bytes() + dead_count * kBlockSize);
    statistics.set_lost_object_count(statistics.lost_object_count() +
                                     chunks.count_chunks_with_lost_rows() +
                                     count_pinned_segments(state, segments));
    if (has_degraded_objects) {
      count_degraded_objects(segments, chunks, unavailable_nodes, statistics);
    }
    if (request.counts_exposed_chunks()) {
      statistics.set_exposed_chunk_count(statistics.exposed_chunk_count() +
                                         count_exposed_chunks(chunks, racks));
    }
  };
  std::optional cursor = TableCursor();
  while ((cursor = scan_tables(state, *cursor, page_size, add_table))) {
    co_await yield_to_loop();
  }
  co_return statistics;
}

}  // namespace caldera
