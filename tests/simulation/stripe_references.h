#pragma once

#include <vector>

#include "protocol/map_types.h"
#include "protocol/shard.pb.h"
#include "simulation/monitored_network.h"
#include "support/commit_messages.h"

namespace caldera::simulation {

struct StripeReference {
  ShardId shard;
  Chunk stripe;          // For a segment, only its name and placement.
  uint64_t length = 0;   // Of each fragment.
  int commit_index = 0;  // For a CommitRequest.
};

// Returns the length in blocks that `commit` requires of its segment, or 0 if it uses none.
uint64_t count_segment_blocks(const proto::MapCommit& commit);

// Returns the chunks and segments that `request` asks a shard to reference.
std::vector<StripeReference> list_stripe_references(const Request& request);

}  // namespace caldera::simulation
