#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/deque.hpp>
#include <memory>
#include <vector>

#include "base/hash_map.h"
#include "base/lookup_map.h"
#include "blockmap/block_cache.h"
#include "blockmap/location.h"
#include "protocol/map.pb.h"
#include "runtime/clock.h"

namespace caldera {

// The memory and the journal space that tails use.
struct TailUsage {
  uint64_t entry_count = 0;
  uint64_t buffered_block_count = 0;
  uint64_t extent_block_count = 0;  // The blocks that kZero and kChunk entries cover.
  // The journal blocks by which a destage grows a tail that is smaller than the smallest chunk.
  uint64_t padding_block_count = 0;
};

// A copy of a map's recent entries, indexed by block. The data that it keeps for journaled blocks
// is the map's part of the write buffer. It also keeps its view's part of the block cache current:
// a new entry evicts the blocks that it covers, and destaged blocks move to the cache.
class Tail {
 public:
  struct Item {
    MapEntry entry;
    Buffer data;  // For kJournal. Empty if the block is dead or was written by another process.
    Instant append_time;
    // A later entry replaced this journal block, with no snapshot in between. Later snapshots
    // cannot be in between either, so no version will ever show it.
    bool is_dead = false;
    uint8_t use_count = 0;  // Of the block, for the cache. An overwrite is a use too.
  };

  using ItemList =
      boost::container::deque<Item, void,
                              boost::container::deque_options_t<boost::container::block_size<32>>>;

  // Changes of this tail's usage are also applied to `total_usage`. That and `cache` must outlive
  // it.
  Tail(ShardId shard, TailUsage& total_usage, BlockCache& cache, uint64_t view_id);
  Tail(const Tail&) = delete;
  Tail& operator=(const Tail&) = delete;
  ~Tail();

  // Replaces the contents with the entries of `root` up to `last_version`. Fails with kCorrupt. No
  // lookup may have used this tail: lookups rely on a base version that never decreases.
  Status load(const proto::MapRoot& root, Version last_version);

  // Takes over the placements of the chunks in `root`, which a repair may have changed.
  Status update_chunks(const proto::MapRoot& root);

  // Returns the version of the last kChunk entry, or 0.
  Version find_last_chunk_version() const;

  // An entry's object must be added before the entry. Adding it again has no effect.
  void add_segment(const Segment& segment);
  void add_chunk(Chunk chunk);

  // `entry` must have the next version. `last_snapshot_version` is at least the version of every
  // snapshot below it.
  void append(const MapEntry& entry, Buffer data, Version last_snapshot_version);

  // These load what the append() of a journal entry of `block` modifies. The second reads what the
  // first has loaded, so call each for all entries of a batch in turn.
  void prefetch_indexes(uint64_t block) const;
  void prefetch_item(uint64_t block) const;

  // Removes the entries up to `version`, and the objects that only they reference.
  void remove_prefix(Version version);

  // Returns the newest entry of `block` if that is a journal entry, and otherwise null.
  const Item* find_journal_item(uint64_t block) const {
    const auto position = journal_index_.find(block);
    return position == journal_index_.end() ? nullptr : position->second;
  }

  // Returns the current data of `block` if it is buffered or cached, and otherwise an empty Buffer.
  Buffer find_block(uint64_t block);

  // `data` is from a read that began when `read_version` was the last version. It is dropped if the
  // block may have changed since then.
  void cache_block(uint64_t block, Buffer data, Version read_version);

  // May be false in error.
  bool is_unchanged_since(uint64_t first_block, uint64_t end_block, Version version) const;

  BlockCache::Key get_cache_key(uint64_t block) const { return {view_id_, block}; }

  // Appends the newest entries within [first_block, end_block) to `locations`, ascending.
  void find_locations(uint64_t first_block, uint64_t end_block, LocationList& locations) const;

  // `entry` is an entry of this tail, or a part of one.
  Location get_location(const MapEntry& entry) const;
  std::shared_ptr<const Segment> get_segment(ObjectId id) const { return objects_.at(id).segment; }

  // Removes the buffered blocks, for another copy of this tail. No other Buffer shares their
  // memory.
  std::vector<Item> take_buffered_items();

  // Takes the data and the append time of each of `items` that is an entry of this tail.
  void adopt_buffered_items(std::vector<Item> items);

  // The tail holds the entries in (base version, last version]. A recovery skips versions.
  Version get_base_version() const { return base_version_; }
  Version get_last_version() const { return last_version_; }
  const ItemList& get_items() const { return items_; }
  const TailUsage& get_usage() const { return usage_; }

 private:
  // The part of a kZero or kChunk entry that no later one covers. The key is its first block.
  struct Interval {
    uint64_t end_block;
    Version version;
  };
  using ExtentIndex = absl::btree_map<uint64_t, Interval>;

  struct Object {
    std::shared_ptr<const Segment> segment;
    std::shared_ptr<const Chunk> chunk;
    Version last_version;
  };

  size_t get_item_index(Version version) const;
  ExtentIndex::const_iterator find_first_overlap(uint64_t first_block) const;
  void find_extents(uint64_t first_block, uint64_t end_block, LocationList& locations) const;
  boost::container::small_vector<Item*, 16> list_journal_items(uint64_t first_block,
                                                               uint64_t end_block) const;
  void insert_interval(const MapEntry& entry);
  void split_interval(uint64_t block);
  void mark_overwritten(Item& item, Version last_snapshot_version);
  Buffer replace_data(Item& item, Buffer data);
  void remove_intervals(const MapEntry& entry);
  void add_usage(const Item& item, int64_t sign);

  ShardId shard_;
  Version base_version_;
  Version last_version_;
  ItemList items_;
  // The journal entries that no later entry covers. They take precedence over `extent_index_`.
  LookupMap<uint64_t, Item*> journal_index_;
  BlockSet journal_blocks_;  // The keys of `journal_index_`.
  ExtentIndex extent_index_;
  HashMap<ObjectId, Object> objects_;
  TailUsage usage_;
  uint64_t journal_block_count_ = 0;
  TailUsage& total_usage_;
  BlockCache& cache_;
  uint64_t view_id_;
};

}  // namespace caldera
