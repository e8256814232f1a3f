#pragma once

#include <span>
#include <vector>

#include "base/lru_cache.h"
#include "blockmap/location.h"
#include "chunk/block_reader.h"

namespace caldera {

// Returns the data at resolved locations: from the write buffer, from a cache of immutable chunk
// blocks that clones share, or from the storage nodes with one read for each object.
class BlockFetcher {
 public:
  BlockFetcher(BlockReader& reader, size_t cache_size_bytes);

  // Returns one Buffer for each block of `locations`, in order. No block of an object may occur
  // twice. Fails as BlockReader does.
  Task<Result<BufferChain>> fetch_blocks(std::span<const Location> locations, ReadPriority priority,
                                         SkippedBlocks skipped_blocks = SkippedBlocks::kNone);

  void set_cache_size(size_t size_bytes) { cache_.set_capacity(size_bytes / kBlockSize); }

 private:
  struct CacheKey {
    ObjectId chunk;
    ShardId shard;
    uint32_t block_index = 0;

    friend bool operator==(const CacheKey&, const CacheKey&) = default;
    friend size_t hash_value(const CacheKey& key) {
      return hash_value(FragmentId{key.chunk, key.shard, key.block_index});
    }
  };

  // A block that must be read from the storage nodes.
  struct Miss {
    const Location* location;
    uint32_t object_offset;
    Buffer* output;

    CacheKey get_key() const { return {location->entry.object, location->shard, object_offset}; }
  };

  using BlockSpanList = boost::container::small_vector<BlockSpan, 1>;

  // Returns an empty Buffer unless the block is in memory.
  Buffer find_block(const Miss& block, bool uses_cache);
  Task<> read_object(std::span<const Miss> misses, ReadPriority priority,
                     SkippedBlocks skipped_blocks, Status& status);
  static std::vector<JournalBlock> list_journal_blocks(std::span<const Miss> misses);
  static BlockSpanList list_spans(std::span<const Miss> misses);

  BlockReader& reader_;
  LruCache<CacheKey, Buffer> cache_;
  // The first missing block of each read of inherited data in progress. A read that misses the same
  // block waits for that read, and then tries the cache again.
  HashSet<CacheKey> shared_reads_;
  WaitQueue shared_read_ended_;
  Buffer zero_block_ = Buffer::allocate_zeroed(kBlockSize);
};

}  // namespace caldera
