#pragma once

#include <map>
#include <memory>

#include "base/lru_cache.h"
#include "blockmap/block_fetcher.h"
#include "blockmap/run_reader.h"
#include "blockmap/tail.h"
#include "chunk/object_io.h"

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
      : io(object_io), runs(io.reader, 0), blocks(io.reader, block_cache_size), ranges(0) {
    set_map_cache_size(map_cache_size);
  }

  // Chunk tables get most of the cache: a miss costs a shard up to a millisecond, while a missing
  // page costs one small read.
  void set_map_cache_size(size_t size_bytes) {
    runs.set_cache_size(size_bytes / 8);
    ranges.set_capacity(size_bytes - size_bytes / 8);
  }

  ObjectIo& io;
  RunReader runs;
  BlockFetcher blocks;
  LruCache<RangeKey, CachedRange> ranges;
  uint64_t last_view_id = 0;

  std::map<MapReference, std::weak_ptr<MapView>> snapshot_views;
  TailUsage head_usage;
  TailUsage snapshot_usage;
};

}  // namespace caldera
