#pragma once

#include <memory>
#include <vector>

#include "base/lru_cache.h"
#include "blockmap/run_page.h"
#include "chunk/block_reader.h"
#include "runtime/future.h"

namespace caldera {

// A bounded cache of the pages of runs. Pages are immutable, so nothing invalidates it.
class RunPageCache {
 public:
  // A page and the bytes that it views.
  struct LoadedPage {
    Buffer bytes;
    RunPage page;
  };

  RunPageCache(BlockReader& reader, size_t size_bytes);

  void set_size(size_t size_bytes) {
    cache_.set_capacity(std::max<size_t>(size_bytes / kBlockSize, 1));
  }

  // Returns nullptr on a miss. The pointer is valid until the next suspension.
  const RunPage* find_page(const Range& range, const Run& run, uint64_t page_index);

  // Reads a page, in a small run with its neighbours. Concurrent calls share one read, which
  // continues if they are cancelled. Fails as BlockReader and RunPage::parse() do.
  Task<Result<LoadedPage>> load_page(const Range& range, const Run& run, uint64_t page_index);

 private:
  struct Key {
    ShardId shard;
    ObjectId first_page_chunk;  // Identifies the run.
    uint64_t page_index = 0;

    friend bool operator==(const Key&, const Key&) = default;
    friend size_t hash_value(const Key& key) {
      size_t hash = hash_value(key.first_page_chunk);
      boost::hash_combine(hash, key.page_index ^ uint64_t{key.shard.value} << 32);
      return hash;
    }
  };
  using Pages = std::shared_ptr<const std::vector<LoadedPage>>;

  Task<> run_read(Key first_key, Chunk chunk, BlockSpan span, Future<Result<Pages>> result);
  Result<Pages> insert_pages(Key first_key, std::span<const Buffer> blocks);

  BlockReader& reader_;
  LruCache<Key, LoadedPage> cache_;
  HashMap<Key, Future<Result<Pages>>> reads_;  // By their first page.
  TaskScope tasks_;
};

}  // namespace caldera
