#pragma once

#include <memory>
#include <vector>

#include "base/fifo_cache.h"
#include "blockmap/leaf_filter.h"
#include "chunk/block_reader.h"
#include "runtime/future.h"

namespace caldera {

// A bounded cache of the pages of runs, and of the filters of leaves, which take precedence. Pages
// are immutable, so nothing invalidates it. Pointers to its contents are valid until the next call.
class RunPageCache {
 public:
  // The run's first page chunk, its shard, and the index of the page.
  using Key = FragmentId;

  // A page and the bytes that it views.
  struct LoadedPage {
    Buffer bytes;
    RunPage page;
  };

  RunPageCache(BlockReader& reader, size_t size_bytes) : reader_(reader) { set_size(size_bytes); }

  void set_size(size_t size_bytes);

  // Both return nullptr on a miss.
  const RunPage* find_page(const Key& key);
  const LeafFilter* find_filter(const Key& key) { return filters_.find(key); }

  void add_filter(const Key& key, const RunPage& leaf);

  // Reads a page, with its neighbours while the cache has free space. Concurrent calls share one
  // read, which continues if they are cancelled. Fails as BlockReader and RunPage::parse() do.
  Task<Result<LoadedPage>> load_page(Key key, PageLocation location);

  // Frees the pages and filters of the runs that `previous` has and `current` does not.
  void erase_replaced_runs(const Range& previous, const Range& current);

 private:
  using Pages = std::shared_ptr<const std::vector<LoadedPage>>;

  Task<Result<LoadedPage>> load_from_group(Key key, PageLocation location, uint32_t group_size);
  Task<> run_read(std::pair<Key, uint32_t> group, Chunk chunk, BlockSpan span,
                  Future<Result<Pages>> result);
  Result<Pages> insert_pages(Key first_key, std::span<const Buffer> blocks);

  BlockReader& reader_;
  size_t size_bytes_ = 0;
  FifoCache<Key, LeafFilter> filters_;  // Weighted by bytes.
  FifoCache<Key, LoadedPage> pages_;
  // By their first page and group size.
  HashMap<std::pair<Key, uint32_t>, Future<Result<Pages>>> reads_;
  TaskScope tasks_;
};

}  // namespace caldera
