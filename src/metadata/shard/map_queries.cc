#include <algorithm>

#include "chunk/fragment_mask.h"
#include "metadata/shard/queries.h"
#include "metadata/shard/table_scan.h"
#include "protocol/storage_methods.h"

namespace caldera::queries {
namespace {

constexpr size_t kTailEntriesPerItem = 4;

struct ReferenceCursor {
  TableCursor table;
  ObjectId first_chunk;  // Of that table.
};

uint32_t find_fragment_index(const Placement& placement, NodeId node) {
  return std::ranges::find(placement, node) - placement.begin();
}

void append_reference(const ShardState& state, const FragmentLength& reference,
                      FragmentMask missing_fragments, proto::ListReferencesResponse& response) {
  append_record(*response.mutable_fragments(), reference);
  // The nodes report what a recovered state lacks while reclamation is suspended. The identifier of
  // a session is a position.
  const FragmentId& fragment = reference.fragment;
  if (raft::get_generation(fragment.object.session.value) <
          raft::get_generation(state.history.get_position()) &&
      (state.history.is_reclamation_suspended() ||
       has_fragment(missing_fragments, fragment.index))) {
    append_record(*response.mutable_possibly_deleted_fragments(), fragment);
  }
}

// Adds each fragment on `node` to `response`, from `first_chunk` on. Returns the next chunk if
// `response` has reached `max_record_count` before it.
std::optional<ObjectId> append_references(const ShardState& state, NodeId node,
                                          proto::ListReferencesResponse& response,
                                          std::span<const TailSegment> segments,
                                          const ChunkTable& chunks, ObjectId first_chunk,
                                          size_t max_record_count) {
  for (const auto& [segment, last_version] : segments) {
    if (const uint32_t index = find_fragment_index(segment.placement, node);
        index < kFragmentCount && first_chunk == ObjectId()) {
      append_reference(
          state, {{segment.id, state.shard, index}, uint64_t{segment.block_count} * kCellSize},
          segment.missing_fragments, response);
    }
  }
  for (const Chunk& chunk : chunks.find_on_node(node)) {
    if (chunk.id < first_chunk) {
      continue;
    }
    if (response.fragments().size() >= max_record_count * sizeof(FragmentLength)) {
      return chunk.id;
    }
    const uint32_t index = find_fragment_index(chunk.placement, node);
    append_reference(state,
                     {chunk.get_fragment_id(state.shard, index),
                      uint64_t{get_row_count(chunk.block_count)} * kRowSize},
                     chunk.missing_fragments, response);
  }
  return std::nullopt;
}

}  // namespace

Result<proto::MapRoot> load_map(const ShardState& state, const proto::LoadMapRequest& request,
                                size_t page_size) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  return make_map_root(*map, Version(request.start_after()), kTailEntriesPerItem * page_size);
}

Result<proto::MapHeader> load_map_header(const ShardState& state,
                                         const proto::LoadMapRequest& request) {
  ASSIGN_OR_RETURN(const MapState* const map, state.get_map(MapId(request.map())));
  proto::MapHeader header = make_map_header(*map);
  header.set_has_attachment(state.attachments.find(AttachmentId(request.attachment())) != nullptr);
  return header;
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
  if (!state.references.get_fragment_counts().contains(node)) {
    return response;
  }
  const ReferenceCursor start = cursors.empty() ? ReferenceCursor() : cursors.front();
  // A step of no objects finds the first table that still exists.
  std::optional<TableCursor> table = scan_tables(state, start.table, 0, {});
  ObjectId first_chunk = table == start.table ? start.first_chunk : ObjectId();
  for (size_t examined_count = 0; table && examined_count < page_size;) {
    std::optional<ObjectId> next_chunk;
    const auto next_table = scan_tables(state, *table, 1, [&](auto segments, const auto& chunks) {
      next_chunk =
          append_references(state, node, response, segments, chunks, first_chunk, page_size);
      examined_count += 1 + segments.size() + chunks.size();
    });
    first_chunk = next_chunk.value_or(ObjectId());
    table = next_chunk ? table : next_table;
  }
  if (table) {
    append_record(*response.mutable_next_cursor(), ReferenceCursor{*table, first_chunk});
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
