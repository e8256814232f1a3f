#include <algorithm>

#include "metadata/shard/queries.h"
#include "protocol/storage_methods.h"

namespace caldera::queries {
namespace {

// The next table that list_references() examines. A chunk only ever moves from a tail to a range,
// which comes later, so a listing misses no object that is referenced throughout.
struct ReferenceCursor {
  MapId map;
  uint64_t table = 0;  // 0 for the tail, or a range index plus 1.
};

// Appends the fragments of one node to a page.
class ReferencePage {
 public:
  ReferencePage(ShardId shard, NodeId node, std::string& output)
      : shard_(shard), node_(node), output_(output) {}

  void add_tail(const MapState& map) {
    for (const auto& [segment, last_version] : map.segments) {
      if (const std::optional<uint32_t> index = find_index(segment.placement)) {
        append_record(output_, FragmentLength{{segment.id, shard_, *index},
                                              uint64_t{segment.block_count} * kCellSize});
      }
    }
    examined_count_ += 1 + map.segments.size();
    add_chunks(map.tail_chunks);
  }

  void add_chunks(const ChunkTable& chunks) {
    for (const Chunk& chunk : chunks) {
      if (const std::optional<uint32_t> index = find_index(chunk.placement)) {
        append_record(output_,
                      FragmentLength{chunk.get_fragment_id(shard_, *index),
                                     uint64_t{get_row_count(chunk.block_count)} * kRowSize});
      }
    }
    examined_count_ += chunks.size();
  }

  size_t get_examined_count() const { return examined_count_; }

 private:
  std::optional<uint32_t> find_index(const Placement& placement) const {
    const auto* const position = std::ranges::find(placement, node_);
    return position == placement.end() ? std::nullopt
                                       : std::optional<uint32_t>(position - placement.begin());
  }

  ShardId shard_;
  NodeId node_;
  std::string& output_;
  size_t examined_count_ = 0;
};

// Fills `page` from `start` on, and returns the cursor of the next page.
std::optional<ReferenceCursor> fill_page(const ShardState& state, ReferenceCursor start,
                                         size_t page_size, ReferencePage& page) {
  for (auto position = state.maps.lower_bound(start.map); position != state.maps.end();
       ++position) {
    const MapState& map = *position->second;
    const uint64_t first_table = map.id == start.map ? start.table : 0;
    if (first_table == 0) {
      if (page.get_examined_count() >= page_size) {
        return ReferenceCursor{map.id, 0};
      }
      page.add_tail(map);
    }
    for (auto range = map.ranges.lower_bound(std::max<uint64_t>(first_table, 1) - 1);
         range != map.ranges.end(); ++range) {
      if (page.get_examined_count() >= page_size) {
        return ReferenceCursor{map.id, range->first + 1};
      }
      page.add_chunks(range->second->chunks);
    }
  }
  return std::nullopt;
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
  *response.mutable_range() = make_range_message(*map, request.range_index());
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
  ASSIGN_OR_RETURN(const auto cursors, parse_records<ReferenceCursor>(request.cursor()));
  const NodeId node(request.node());
  proto::ListReferencesResponse response;
  if (state.references.get_fragment_counts().contains(node)) {
    ReferencePage page(state.shard, node, *response.mutable_fragments());
    const ReferenceCursor start = cursors.empty() ? ReferenceCursor() : cursors.front();
    if (const std::optional<ReferenceCursor> next = fill_page(state, start, page_size, page)) {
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
