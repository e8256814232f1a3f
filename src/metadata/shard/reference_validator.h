#pragma once

#include "metadata/shard/shard_state.h"

namespace caldera {

// Checks the objects that one edit is about to reference. This is the rule that keeps is_garbage()
// from turning false.
//
// The methods fail with kConflict for a name that is past its watermark, referenced or used twice,
// or for a retired node, and with kInvalidArgument for a malformed placement.
class ReferenceValidator {
 public:
  explicit ReferenceValidator(const ShardState& state) : state_(state) {}

  Status claim_fragment(const FragmentId& fragment);
  Status claim_segment(const Segment& segment);

  // Returns the chunk without missing marks, and with a valid live count.
  Result<Chunk> claim_chunk(const proto::Chunk& message);

  Status check_node(NodeId node) const;
  Status check_nodes(const Placement& placement) const;

 private:
  Status claim_object(ObjectId id, const Placement& placement);

  const ShardState& state_;
  HashSet<FragmentId> claimed_fragments_;
};

Status check_distinct_hosts(const Placement& placement);

}  // namespace caldera
