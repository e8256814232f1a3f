#include <algorithm>

#include "metadata/shard/queries.h"
#include "metadata/shard/table_scan.h"
#include "protocol/storage_methods.h"

namespace caldera::queries {
namespace {

uint32_t find_fragment_index(const Placement& placement, NodeId node) {
  return std::ranges::find(placement, node) - placement.begin();
}

// Appends a FragmentLength record to `output` for each fragment on `node`.
void append_references(ShardId shard, NodeId node, std::string& output,
                       std::span<const TailSegment> segments, const ChunkTable& chunks) {
  for (const auto& [segment, last_version] : segments) {
    if (const uint32_t index = find_fragment_index(segment.placement, node);
        index < kFragmentCount) {
      append_record(output, FragmentLength{{segment.id, shard, index},
                                           uint64_t{segment.block_count} * kCellSize});
    }
  }
  for (const Chunk& chunk : chunks.find_on_node(node)) {
    append_record(output, FragmentLength{chunk.get_fragment_id(
                                             shard, find_fragment_index(chunk.placement, node)),
                                         uint64_t{get_row_count(chunk.block_count)} * kRowSize});
  }
}

}  // namespace

Result<proto::MapRoot> load_map(const ShardState& state, const proto::LoadMapRequest& request) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  return make_map_root(*map);
}

Result<proto::MapHeader> load_map_header(const ShardState& state,
                                         const proto::LoadMapRequest& request) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  return make_map_header(*map);
}

Result<proto::LoadRangeResponse> load_range(const ShardState& state,
                                            const proto::LoadRangeRequest& request) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  proto::LoadRangeResponse response;
  *response.mutable_header() = make_map_header(*map);
  const RangeState* const range = map->ranges.find(request.range_index());
  if (range == nullptr || range->edit_count != request.known_edit_count()) {
    *response.mutable_range() = make_range_message(*map, request.range_index());
  }
  return response;
}

Result<proto::FindGarbageResponse> find_garbage(const ShardState& state,
                                                const proto::FindGarbageRequest& request) {
  ASSIGN_OR_RETURN(const auto fragments, parse_records<FragmentId>(request.fragments()));
  proto::FindGarbageResponse response;
  for (const FragmentId& fragment : fragments) {
    if (state.is_garbage(fragment)) {
      append_record(*response.mutable_garbage_fragments(), fragment);
    }
  }
  return response;
}

Result<proto::ListReferencesResponse> list_references(const ShardState& state,
                                                      const proto::ListReferencesRequest& request,
                                                      size_t page_size) {
  ASSIGN_OR_RETURN(const auto cursors, parse_records<TableCursor>(request.cursor()));
  const NodeId node(request.node());
  proto::ListReferencesResponse response;
  if (state.references.get_fragment_counts().contains(node)) {
    const TableCursor start = cursors.empty() ? TableCursor() : cursors.front();
    if (const std::optional<TableCursor> next =
            scan_tables(state, start, page_size,
                        std::bind_front(append_references, state.shard, node,
                                        std::ref(*response.mutable_fragments())))) {
      append_record(*response.mutable_next_cursor(), *next);
    }
  }
  return response;
}

Result<proto::ListMapsResponse> list_maps(const ShardState& state,
                                          const proto::ListMapsRequest& request, size_t page_size) {
  proto::ListMapsResponse response;
  response.set_next_start_after(visit_page(state.maps, MapId(request.start_after()), page_size,
                                           [&](MapId id, const MapState& /*map*/) {
                                             response.add_maps(id.value);
                                             return 1;
                                           }));
  return response;
}

}  // namespace caldera::queries
