#include <algorithm>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "metadata/shard/reference_validator.h"

namespace caldera::commands {
namespace {

bool has_same_fragment(ShardId shard, const Chunk& left, const Chunk& right, uint32_t index) {
  return left.placement[index] == right.placement[index] &&
         left.get_fragment_id(shard, index) == right.get_fragment_id(shard, index);
}

// Returns the current state of the chunk that `request` expects.
Result<Chunk> find_expected_chunk(const ShardState& state, const proto::RepairRequest& request) {
  ASSIGN_OR_RETURN(const Chunk expected, from_proto(request.expected()));
  const std::optional<Chunk> chunk = state.find_chunk(expected.id);
  if (!chunk || state.references.find_owner(expected.id)->map.value != request.map()) {
    return make_error(ErrorCode::kConflict, "map {} has no chunk {}", request.map(), expected.id);
  }
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (!has_same_fragment(state.shard, *chunk, expected, index)) {
      return make_error(ErrorCode::kConflict, "fragment {} of chunk {} has been replaced", index,
                        expected.id);
    }
  }
  return *chunk;
}

void mark_fragment_missing(ShardState& state, ObjectId object, uint32_t index) {
  if (std::optional<Chunk> chunk = state.find_chunk(object)) {
    chunk->missing_fragments |= 1U << index;
    replace_chunk(state, *chunk);
    return;
  }
  MapState& map = modify_map(state, state.references.find_owner(object)->map);
  Segment& segment = std::ranges::find(map.segments, object, [](const TailSegment& entry) {
                       return entry.segment.id;
                     })->segment;
  state.references.remove_segment(segment);
  segment.missing_fragments |= 1U << index;
  state.references.add_segment(segment, map.id);
}

Status retire_node(ShardState& state, NodeId node, bool only_if_unreferenced) {
  const HashMap<NodeId, uint64_t>& counts = state.references.get_fragment_counts();
  if (only_if_unreferenced && counts.contains(node)) {
    return make_error(ErrorCode::kConflict, "shard {} references {} fragments on node {}",
                      state.shard, counts.at(node), node);
  }
  state.retired_nodes.insert(node);
  return {};
}

}  // namespace

Result<proto::Empty> repair_chunk(ShardState& state, const proto::RepairRequest& request) {
  RETURN_IF_ERROR(state.get_session(SessionId(request.session())));
  ASSIGN_OR_RETURN(Chunk chunk, find_expected_chunk(state, request));
  ASSIGN_OR_RETURN(const Chunk repaired, from_proto(request.repaired()));
  if (repaired.id != chunk.id) {
    return make_error(ErrorCode::kInvalidArgument, "repaired chunk {} is not the expected chunk {}",
                      repaired.id, chunk.id);
  }
  ReferenceValidator validator(state);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    if (has_same_fragment(state.shard, chunk, repaired, index)) {
      continue;
    }
    const FragmentId fragment = repaired.get_fragment_id(state.shard, index);
    if (state.references.find_owner(fragment.object) != nullptr) {
      return make_error(ErrorCode::kConflict, "replacement fragment {} does not have a new name",
                        fragment);
    }
    RETURN_IF_ERROR(validator.claim_fragment(fragment));
    RETURN_IF_ERROR(validator.check_node(repaired.placement[index]));
    chunk.replace_fragment(index, repaired.placement[index], fragment.object);
  }
  RETURN_IF_ERROR(check_distinct_hosts(chunk.placement));
  chunk.has_lost_rows = repaired.has_lost_rows && state.format_version >= kFormatVersion2;
  replace_chunk(state, chunk);
  MapState& map = modify_map(state, MapId(request.map()));
  ++map.edit_count;
  if (RangeState* const range =
          map.ranges.find_mutable(state.references.find_owner(chunk.id)->table)) {
    range->edit_count = map.edit_count;
  }
  return proto::Empty();
}

Result<proto::Empty> mark_missing(ShardState& state, const proto::ReportMissingRequest& request) {
  ASSIGN_OR_RETURN(const auto fragments, parse_records<FragmentId>(request.fragments()));
  if (request.has_announcement()) {
    state.node_incarnations[NodeId(request.announcement().node())] =
        request.announcement().incarnation();
  }
  for (const FragmentId& fragment : fragments) {
    if (const std::optional<ObjectId> object = state.references.find_object(fragment)) {
      mark_fragment_missing(state, *object, fragment.index);
    }
  }
  return proto::Empty();
}

Result<proto::BatchResponse> retire_nodes(ShardState& state,
                                          const proto::RetireNodesRequest& request) {
  return apply_batch(state, request.nodes(), [&](ShardState& modified, uint32_t node) {
    return retire_node(modified, NodeId(node), request.only_if_unreferenced());
  });
}

}  // namespace caldera::commands
