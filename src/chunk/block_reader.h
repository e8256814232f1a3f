#pragma once

#include <span>
#include <vector>

#include "chunk/node_selector.h"

namespace caldera {

enum class ReadPriority { kForeground, kBackground };

// Consecutive blocks of a chunk.
struct BlockSpan {
  uint32_t first_block = 0;
  uint32_t block_count = 0;
};

// A block in a segment.
struct JournalBlock {
  uint32_t index = 0;
  uint32_t checksum = 0;
};

// Reads verified blocks. A late, missing or corrupt fragment is reconstructed from 8 others.
//
// Both reads return one Buffer of kBlockSize bytes for each block, in request order; it may be a
// slice of a larger allocation. They fail with kDataLost if at least 4 fragments are absent or
// damaged, which also happens when the location is stale, and otherwise with kUnavailable.
// Arguments must stay valid until the Task ends.
class BlockReader {
 public:
  BlockReader(ClusterClient& cluster, NodeSelector& nodes);
  ~BlockReader();

  // `spans` are ascending and disjoint.
  Task<Result<std::vector<Buffer>>> read_chunk(ShardId shard, const Chunk& chunk,
                                               std::span<const BlockSpan> spans,
                                               ReadPriority priority);

  // `blocks` have ascending, distinct indexes.
  Task<Result<std::vector<Buffer>>> read_segment(ShardId shard, const Segment& segment,
                                                 std::span<const JournalBlock> blocks,
                                                 ReadPriority priority);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace caldera
