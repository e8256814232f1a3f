#pragma once

#include <span>
#include <vector>

#include "blockmap/location.h"
#include "chunk/block_reader.h"

namespace caldera {

// A block that must be read from the storage nodes.
struct BlockMiss {
  const Location* location;
  uint32_t object_offset;
  Buffer* output;

  std::pair<ShardId, ObjectId> get_object() const {
    return {location->shard, location->entry.object};
  }
};

using BlockMissList = boost::container::small_vector<BlockMiss, 16>;

// Sorts by the object, and then by the offset in it.
void sort_by_object(BlockMissList& misses);

// Returns the data at resolved locations: from the write buffer, or from the storage nodes with one
// read for each object. It uses no cache.
class BlockFetcher {
 public:
  explicit BlockFetcher(BlockReader& reader) : reader_(reader) {}

  // Returns one Buffer for each block of `locations`, in order. No block of an object may occur
  // twice. Fails as BlockReader does.
  Task<Result<BufferChain>> fetch_blocks(std::span<const Location> locations, ReadPriority priority,
                                         SkippedBlocks skipped_blocks = SkippedBlocks::kNone);

  // Returns zeros or the buffered data, or an empty Buffer if the blocks must be read.
  const Buffer& get_resident_block(const Location& location) const {
    return location.entry.kind == EntryKind::kZero ? zero_block_ : location.data;
  }

 private:
  Task<> read_object(std::span<const BlockMiss> misses, ReadPriority priority,
                     SkippedBlocks skipped_blocks, Status& status);

  BlockReader& reader_;
  Buffer zero_block_ = Buffer::allocate_zeroed(kBlockSize);
};

}  // namespace caldera
