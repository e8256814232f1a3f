#include "metadata/shard/reference_validator.h"

#include <fmt/ranges.h>

namespace caldera {

Status ReferenceValidator::claim_fragment(const FragmentId& fragment) {
  if (!state_.sessions.contains(fragment.object.session) ||
      state_.is_past_watermark(fragment.object)) {
    return make_error(
        ErrorCode::kConflict,
        "fragment {} is below the watermark of its session, or the session is not open", fragment);
  }
  if (state_.references.find_object(fragment) || !claimed_fragments_.insert(fragment).second) {
    return make_error(ErrorCode::kConflict, "fragment {} is already referenced", fragment);
  }
  return {};
}

Status ReferenceValidator::claim_segment(const Segment& segment) {
  return claim_object(segment.id, segment.placement);
}

Result<Chunk> ReferenceValidator::claim_chunk(const proto::Chunk& message) {
  ASSIGN_OR_RETURN(Chunk chunk, from_proto(message));
  RETURN_IF_ERROR(claim_object(chunk.id, chunk.placement));
  for (const Chunk::Replacement& replacement : chunk.replacements) {
    if (std::ranges::count(chunk.replacements, replacement.index, &Chunk::Replacement::index) > 1) {
      return make_error(ErrorCode::kInvalidArgument, "chunk {} has several names for fragment {}",
                        chunk.id, replacement.index);
    }
    RETURN_IF_ERROR(claim_fragment({replacement.object, state_.shard, replacement.index}));
  }
  chunk.missing_fragments = 0;
  if (chunk.live_block_count == 0 || chunk.live_block_count > chunk.block_count) {
    chunk.live_block_count = chunk.block_count;
  }
  return chunk;
}

Status ReferenceValidator::check_node(NodeId node) const {
  if (node == NodeId() || state_.retired_nodes.contains(node)) {
    return make_error(ErrorCode::kConflict, "node {} is retired or invalid", node);
  }
  return {};
}

Status ReferenceValidator::check_nodes(const Placement& placement) const {
  for (const NodeId node : placement) {
    RETURN_IF_ERROR(check_node(node));
  }
  return {};
}

Status ReferenceValidator::claim_object(ObjectId id, const Placement& placement) {
  RETURN_IF_ERROR(check_distinct_hosts(placement));
  RETURN_IF_ERROR(check_nodes(placement));
  if (state_.references.find_owner(id) != nullptr) {
    return make_error(ErrorCode::kConflict, "object {} is already referenced", id);
  }
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    RETURN_IF_ERROR(claim_fragment({id, state_.shard, index}));
  }
  return {};
}

Status check_distinct_hosts(const Placement& placement) {
  if (!has_distinct_hosts(placement)) {
    return make_error(ErrorCode::kInvalidArgument, "placement [{}] has two nodes on one host",
                      fmt::join(placement, ", "));
  }
  return {};
}

}  // namespace caldera
