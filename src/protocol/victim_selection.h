// The choice of the chunks that a compaction empties. A leader predicts it from stored live counts,
// and a worker makes it from exact ones. See journal/compaction-policy.md.
#pragma once

#include <span>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/map_types.h"

namespace caldera {

// Fewer small chunks than this are not coalesced, unless the policy reclaims their padding.
inline constexpr size_t kMinCoalescedChunkCount = 8;
inline constexpr size_t kMinPaddedChunkCount = 2;

// The checksums take a further page of each fragment, which is over 5% of a smaller chunk. The live
// bytes omit that padding, so writes and repair may need its space.
inline constexpr uint32_t kPaddedChunkBlockCount = 20 * kDataFragmentCount;

// Whether `policy` coalesces small chunks to free space, and not only to bound their number.
inline bool reclaims_padding(const proto::RelocationPolicy& policy) {
  return policy.small_chunk_block_count() == kPaddedChunkBlockCount;
}

struct VictimSelection {
  std::vector<const Chunk*> victims;
  uint64_t live_block_count = 0;  // Of the victims.
  // The blocks freed by all chunks that qualify, including those beyond the policy's block limit.
  uint64_t reclaimable_block_count = 0;
  bool coalesces_small_chunks = false;
};

// Returns the blocks by which relocating `chunk` lowers the used space of the present nodes. It is
// negative if they get more fragments of the copy than they lose.
int64_t count_freed_blocks(const Chunk& chunk, uint32_t absent_fragment_count);

// Returns the garbage that `chunk` holds, times the age for which it must be held to save the copy
// of one block. Relocating the highest scores first minimizes the copies.
double compute_victim_score(const Chunk& chunk, const proto::RelocationPolicy& policy);

// Selects among the `chunks` that have live blocks and a version within the interval of `job`:
// first by descending score, then the small ones. Only the first victim may exceed the block limit.
VictimSelection select_victims(std::span<const Chunk> chunks, const proto::CompactionJob& job);

}  // namespace caldera
