#pragma once

#include <map>
#include <memory>

#include "blockmap/background_fetcher.h"
#include "blockmap/block_fetcher.h"
#include "blockmap/range_search.h"
#include "blockmap/tail.h"
#include "chunk/object_io.h"
#include "chunk/row_reader.h"

namespace caldera {

class MapView;

// What the MapViews of one thread share. It must outlive them.
struct MapContext {
  // A view's identifier, and a range index.
  using RangeKey = std::pair<uint64_t, uint64_t>;

  struct CachedRange {
    std::shared_ptr<const Range> range;
    uint64_t generation = 0;  // The view's generation in which `range` was last current.
  };

  MapContext(ObjectIo& object_io, size_t map_cache_size, size_t block_cache_size)
      : io(object_io), pages(io.reader, 0), blocks(io.reader), rows(io.cluster, io.reader) {
    set_map_cache_size(map_cache_size);
    set_block_cache_size(block_cache_size);
  }

  // Chunk tables take precedence over pages: a miss costs a shard up to a millisecond, while a
  // missing page costs one small read.
  void set_map_cache_size(size_t size_bytes) {
    map_cache_size_bytes = size_bytes;
    ranges.set_capacity(size_bytes - size_bytes / 8);
    resize_page_cache();
  }
  void resize_page_cache() {
    pages.set_size(map_cache_size_bytes - std::min(ranges.get_weight(), ranges.get_capacity()));
  }

  void set_block_cache_size(size_t size_bytes) {
    block_budget = size_bytes / kBlockSize;
    set_borrowed_block_count(borrowed_block_count);
  }
  void set_borrowed_block_count(size_t block_count) {
    borrowed_block_count = block_count;
    block_cache.set_capacity(subtract_saturating(block_budget, block_count));
  }

  ObjectIo& io;
  size_t map_cache_size_bytes = 0;
  FifoCache<RangeKey, CachedRange> ranges;  // Weighted by bytes.
  RunPageCache pages;
  UnreadablePages unreadable_pages = UnreadablePages::kFail;

  size_t block_budget = 0;
  size_t borrowed_block_count = 0;  // By the ReadAhead. The cache has the rest of the budget.
  BlockCache block_cache;
  BlockFetcher blocks;
  std::optional<BackgroundFetcher> background_blocks;  // For large reads, if it is set.
  RowReader rows;
  // The first missing block of each read of inherited data in progress. A read that misses the same
  // block waits for that read, and then tries the cache again.
  HashSet<BlockCache::Key> shared_reads;
  WaitQueue shared_read_ended;

  uint64_t last_view_id = 0;

  std::map<MapReference, std::weak_ptr<MapView>> snapshot_views;
  TailUsage head_usage;
  TailUsage snapshot_usage;
};

}  // namespace caldera
