// The choice of the chunks that a compaction empties. A leader predicts it from stored live counts,
// and a worker makes it from exact ones. See journal/compaction-policy.md.
#pragma once

#include <span>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/map_types.h"

namespace caldera {

// Fewer small chunks than this are not coalesced.
inline constexpr size_t kMinCoalescedChunkCount = 8;

struct VictimSelection {
  std::vector<const Chunk*> victims;
  // The blocks freed by all chunks that qualify, including those beyond the policy's block limit.
  uint64_t reclaimable_block_count = 0;
  bool coalesces_small_chunks = false;
};

// Selects among the `chunks` that have live blocks and a version within the interval of `job`:
// first by descending score, then the small ones. Only the first victim may exceed the block limit.
VictimSelection select_victims(std::span<const Chunk> chunks, const proto::CompactionJob& job);

}  // namespace caldera
