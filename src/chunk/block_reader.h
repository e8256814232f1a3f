#pragma once

#include <map>
#include <span>
#include <vector>

#include "chunk/stripe_reader.h"

namespace caldera {

namespace proto {
class Source;
}

// Bounds the size of one storage request of a chunk, and so the time to verify or reconstruct it.
inline constexpr uint32_t kMaxRowsPerRead = 128;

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

// Reads verified blocks. A late, missing or corrupt fragment is reconstructed from 8 others. If
// that fails, the block comes from a source that the shard retains for its chunk.
//
// Both reads return one Buffer of kBlockSize bytes for each block, in request order; it may be a
// slice of a larger allocation. A block is lost if its row has at least 4 absent or damaged cells,
// its own among them, which also happens when the location is stale. Unless they skip it, the reads
// fail with kDataLost for such a block, and with kUnavailable for one that needs an unreachable
// node. Blocks outside the object, or out of order, are kInvalidArgument. Arguments must stay valid
// until the Task ends.
class BlockReader {
 public:
  BlockReader(ClusterClient& cluster, NodeSelector& nodes)
      : cluster_(cluster), stripes_(cluster, nodes) {}

  // `spans` are ascending and disjoint.
  Task<Result<std::vector<Buffer>>> read_chunk(
      ShardId shard, const Chunk& chunk, std::span<const BlockSpan> spans, ReadPriority priority,
      SkippedBlocks skipped_blocks = SkippedBlocks::kNone) {
    return read_spans({shard, chunk, spans, priority, skipped_blocks}, /*uses_sources=*/true);
  }

  // `blocks` have ascending, distinct indexes.
  Task<Result<std::vector<Buffer>>> read_segment(
      ShardId shard, const Segment& segment, std::span<const JournalBlock> blocks,
      ReadPriority priority, SkippedBlocks skipped_blocks = SkippedBlocks::kNone);

  StripeReader& get_stripe_reader() { return stripes_; }

 private:
  struct ChunkRead {
    ShardId shard;
    const Chunk& chunk;
    std::span<const BlockSpan> spans;
    ReadPriority priority;
    SkippedBlocks skipped_blocks;
  };
  using AbsentBlocks = std::map<uint32_t, Buffer*>;  // The outputs, by the offset in the chunk.

  Task<Result<std::vector<Buffer>>> read_spans(ChunkRead read, bool uses_sources);

  // Fills the empty elements of `output`. Returns `status` if the chunk has no sources for them.
  Task<Status> recover_blocks(const ChunkRead& read, Status status, std::span<Buffer> output);
  // Removes the blocks that it has read from `absent`.
  Task<Status> read_source(const proto::Source& source, ReadPriority priority,
                           SkippedBlocks skipped_blocks, AbsentBlocks& absent);

  // These read the blocks of one StripeRequest into `output`.
  Task<Status> read_rows(const StripeRequest& request, FragmentMask required,
                         std::span<Buffer> output);
  Task<Status> read_cells(StripeRequest request, std::span<const JournalBlock> blocks,
                          std::span<Buffer> output);

  ClusterClient& cluster_;
  StripeReader stripes_;
};

}  // namespace caldera
