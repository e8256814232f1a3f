#pragma once

#include "base/buffer.h"
#include "base/fifo_cache.h"
#include "base/hash_map.h"
#include "blockmap/block_set.h"

namespace caldera {

// The keys of a BlockCache by view, so that a range is evicted without a scan of the cache.
class CachedBlockIndex {
 public:
  using Key = std::pair<uint64_t, uint64_t>;

  void insert(const Key& key) { blocks_by_view_[key.first].insert(key.second); }

  void erase(const Key& key) {
    const auto position = blocks_by_view_.find(key.first);
    position->second.erase(key.second);
    if (position->second.empty()) {
      blocks_by_view_.erase(position);
    }
  }

  void prefetch(const Key& key) const {
    if (const auto position = blocks_by_view_.find(key.first); position != blocks_by_view_.end()) {
      position->second.prefetch(key.second);
    }
  }

  std::vector<uint64_t> list_blocks(uint64_t view_id, uint64_t first_block,
                                    uint64_t end_block) const {
    const auto position = blocks_by_view_.find(view_id);
    return position == blocks_by_view_.end() ? std::vector<uint64_t>()
                                             : position->second.list_blocks(first_block, end_block);
  }

 private:
  HashMap<uint64_t, BlockSet> blocks_by_view_;
};

// What the views of a thread show, by a view's identifier and a block of its volume. A hit needs no
// lookup in the map, and a relocation evicts nothing. Each view's Tail keeps its entries current.
using BlockCache = FifoCache<CachedBlockIndex::Key, Buffer, CachedBlockIndex>;

}  // namespace caldera
