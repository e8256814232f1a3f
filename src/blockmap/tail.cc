#include "blockmap/tail.h"

#include <algorithm>

#include "base/block_pool.h"
#include "base/prefetch.h"
#include "runtime/scheduler.h"

namespace caldera {
namespace {

// A chunk's fragments have at least one row, in whole pages. As many journal blocks take that
// space.
constexpr uint64_t kMinChunkJournalBlockCount = round_up(kRowSize, kBlockSize) / kCellSize;

constexpr size_t kRemovalPrefetchDistance = 8;

Version find_last_snapshot_below(const proto::MapHeader& header, Version version) {
  const auto& snapshots = header.snapshot_versions();
  const auto position = std::ranges::lower_bound(snapshots, version.value);
  return Version(position == snapshots.begin() ? 0 : *std::prev(position));
}

}  // namespace

Tail::Tail(ShardId shard, TailUsage& total_usage, BlockCache& cache, uint64_t view_id)
    : shard_(shard), total_usage_(total_usage), cache_(cache), view_id_(view_id) {}

Tail::~Tail() {
  for (const Item& item : items_) {
    add_usage(item, -1);
  }
}

Status Tail::load(const proto::MapRoot& root, Version last_version) {
  ASSIGN_OR_RETURN(const auto entries, parse_records<MapEntry>(root.tail()));
  remove_prefix(get_last_version());
  last_version_ = base_version_ = Version(root.header().destaged_version());
  for (const proto::Segment& message : root.segments()) {
    ASSIGN_OR_RETURN(const Segment segment, from_proto(message));
    add_segment(segment);
  }
  for (const proto::Chunk& message : root.tail_chunks()) {
    ASSIGN_OR_RETURN(Chunk chunk, from_proto(message));
    add_chunk(std::move(chunk));
  }
  for (const MapEntry& entry : entries) {
    if (entry.version > last_version) {
      break;
    }
    if (entry.version <= last_version_ ||
        (entry.kind == EntryKind::kJournal && entry.block_count != 1) ||
        (entry.kind != EntryKind::kZero && !objects_.contains(entry.object))) {
      return make_error(ErrorCode::kCorrupt, "invalid tail entry: map={} version={} object={}",
                        root.header().map(), entry.version, entry.object);
    }
    last_version_ = Version(entry.version.value - 1);
    append(entry, {}, find_last_snapshot_below(root.header(), entry.version));
  }
  last_version_ = std::max(last_version_, std::min(Version(root.header().version()), last_version));
  return {};
}

Status Tail::update_chunks(const proto::MapRoot& root) {
  for (const proto::Chunk& message : root.tail_chunks()) {
    ASSIGN_OR_RETURN(Chunk chunk, from_proto(message));
    if (const auto position = objects_.find(chunk.id); position != objects_.end()) {
      position->second.chunk = std::make_shared<Chunk>(std::move(chunk));
    }
  }
  return {};
}

Version Tail::find_last_chunk_version() const {
  Version version;
  for (const auto& [id, object] : objects_) {
    version = object.chunk ? std::max(version, object.last_version) : version;
  }
  return version;
}

void Tail::add_segment(const Segment& segment) {
  if (Object& object = objects_[segment.id]; !object.segment) {
    object.segment = std::make_shared<Segment>(segment);
  }
}

void Tail::add_chunk(Chunk chunk) {
  if (Object& object = objects_[chunk.id]; !object.chunk) {
    object.chunk = std::make_shared<Chunk>(std::move(chunk));
  }
}

void Tail::append(const MapEntry& entry, Buffer data, Version last_snapshot_version) {
  CALDERA_ASSERT(entry.version == get_last_version() + 1);
  last_version_ = entry.version;
  if (entry.kind != EntryKind::kZero) {
    objects_.at(entry.object).last_version = entry.version;
  }
  items_.push_back({.entry = entry, .data = std::move(data), .append_time = get_cached_time()});
  Item& item = items_.back();
  add_usage(item, 1);
  if (entry.kind == EntryKind::kJournal) {
    CALDERA_ASSERT(entry.block_count == 1);
    item.use_count = cache_.erase(get_cache_key(entry.first_block));
    if (Item* const previous = std::exchange(journal_index_[entry.first_block], &item)) {
      item.use_count = BlockCache::increment_use_count(previous->use_count);
      mark_overwritten(*previous, last_snapshot_version);
    } else {
      journal_blocks_.insert(entry.first_block);
    }
    return;
  }
  for (const uint64_t block :
       cache_.get_key_index().list_blocks(view_id_, entry.first_block, entry.get_end_block())) {
    cache_.erase(get_cache_key(block));
  }
  for (Item* const covered : list_journal_items(entry.first_block, entry.get_end_block())) {
    journal_index_.erase(covered->entry.first_block);
    journal_blocks_.erase(covered->entry.first_block);
    mark_overwritten(*covered, last_snapshot_version);
  }
  insert_interval(entry);
}

void Tail::prefetch_indexes(uint64_t block) const {
  journal_index_.prefetch(block);
  journal_blocks_.prefetch(block);
  cache_.prefetch_modification(get_cache_key(block));
}

void Tail::prefetch_item(uint64_t block) const {
  if (const Item* const item = find_journal_item(block)) {
    prefetch_object(*item);
  }
}

void Tail::remove_prefix(Version version) {
  CALDERA_ASSERT(version <= get_last_version());
  base_version_ = std::max(base_version_, version);
  while (!items_.empty() && items_.front().entry.version <= version) {
    if (items_.size() > 2 * kRemovalPrefetchDistance) {
      prefetch_object(items_[2 * kRemovalPrefetchDistance]);
      if (const Item& later = items_[kRemovalPrefetchDistance]; !later.is_dead) {
        prefetch_indexes(later.entry.first_block);
      }
    }
    Item& item = items_.front();
    add_usage(item, -1);
    if (item.entry.kind != EntryKind::kJournal) {
      remove_intervals(item.entry);
    } else if (!item.is_dead && find_journal_item(item.entry.first_block) == &item) {
      journal_index_.erase(item.entry.first_block);
      journal_blocks_.erase(item.entry.first_block);
      if (!item.data.empty() && cache_.get_capacity() > 0) {
        // The block's memory passes from the write buffer to the cache, so nothing is evicted.
        cache_.set_capacity(cache_.get_capacity() + 1);
        cache_.insert(get_cache_key(item.entry.first_block), std::move(item.data), 1,
                      item.use_count);
      }
    }
    items_.pop_front();
  }
  if (journal_index_.empty()) {
    journal_index_.rehash(0);
    journal_blocks_ = {};
  }
  erase_if(objects_, [&](const auto& object) { return object.second.last_version <= version; });
}

size_t Tail::get_item_index(Version version) const {
  if (last_version_ - base_version_ == items_.size()) {
    return version - base_version_ - 1;
  }
  return std::ranges::lower_bound(items_, version, {},
                                  [](const Item& item) { return item.entry.version; }) -
         items_.begin();
}

std::vector<Tail::Item> Tail::take_buffered_items() {
  std::vector<Item> items;
  items.reserve(usage_.buffered_block_count);
  for (Item& item : items_) {
    if (Buffer data = replace_data(item, {}); !data.empty()) {
      items.push_back({item.entry,
                       data.is_shared() ? copy_to_block(data.get_bytes()) : std::move(data),
                       item.append_time});
    }
  }
  return items;
}

void Tail::adopt_buffered_items(std::vector<Item> items) {
  for (Item& source : items) {
    if (source.entry.version <= base_version_ || source.entry.version > get_last_version()) {
      continue;
    }
    if (Item& item = items_[get_item_index(source.entry.version)];
        item.entry == source.entry && !item.is_dead) {
      replace_data(item, std::move(source.data));
      item.append_time = source.append_time;
    }
  }
}

Buffer Tail::find_block(uint64_t block) {
  journal_index_.prefetch(block);
  cache_.prefetch_lookup(get_cache_key(block));
  if (const auto position = journal_index_.find(block);
      position != journal_index_.end() && !position->second->data.empty()) {
    Item& item = *position->second;
    item.use_count = BlockCache::increment_use_count(item.use_count);
    return item.data;
  }
  const Buffer* const cached = cache_.find(get_cache_key(block));
  return cached == nullptr ? Buffer() : *cached;
}

void Tail::cache_block(uint64_t block, Buffer data, Version read_version) {
  prefetch_indexes(block);
  if (cache_.get_capacity() > 0 && is_unchanged_since(block, block + 1, read_version)) {
    cache_.insert(get_cache_key(block), std::move(data));
  }
}

bool Tail::is_unchanged_since(uint64_t first_block, uint64_t end_block, Version version) const {
  LocationList locations;
  find_locations(first_block, end_block, locations);
  return base_version_ <= version && std::ranges::all_of(locations, [&](const Location& location) {
           return location.entry.version <= version;
         });
}

void Tail::find_locations(uint64_t first_block, uint64_t end_block, LocationList& locations) const {
  for (const Item* const item : list_journal_items(first_block, end_block)) {
    find_extents(first_block, item->entry.first_block, locations);
    locations.push_back(get_location(item->entry));
    first_block = item->entry.get_end_block();
  }
  find_extents(first_block, end_block, locations);
}

// Returns them in ascending order. A short range needs no allocation.
boost::container::small_vector<Tail::Item*, 16> Tail::list_journal_items(uint64_t first_block,
                                                                         uint64_t end_block) const {
  boost::container::small_vector<Item*, 16> items;
  if (end_block - first_block <= BlockSet::kMaskSize) {
    for (uint64_t block = first_block; block < end_block; ++block) {
      if (const auto position = journal_index_.find(block); position != journal_index_.end()) {
        items.push_back(position->second);
      }
    }
    return items;
  }
  for (const uint64_t block : journal_blocks_.list_blocks(first_block, end_block)) {
    items.push_back(journal_index_.at(block));
  }
  return items;
}

void Tail::find_extents(uint64_t first_block, uint64_t end_block, LocationList& locations) const {
  if (first_block == end_block) {
    return;
  }
  for (auto position = find_first_overlap(first_block);
       position != extent_index_.end() && position->first < end_block; ++position) {
    const auto& [interval_first_block, interval] = *position;
    locations.push_back(get_location(items_[get_item_index(interval.version)].entry.get_overlap(
        std::max(first_block, interval_first_block), std::min(end_block, interval.end_block))));
  }
}

Location Tail::get_location(const MapEntry& entry) const {
  Location location{
      .entry = entry, .shard = shard_, .data = items_[get_item_index(entry.version)].data};
  if (entry.kind != EntryKind::kZero && location.data.empty()) {
    const Object& object = objects_.at(entry.object);
    location.segment = object.segment;
    location.chunk = object.chunk;
  }
  return location;
}

Tail::ExtentIndex::const_iterator Tail::find_first_overlap(uint64_t first_block) const {
  const auto position = extent_index_.upper_bound(first_block);
  const bool is_inside_previous =
      position != extent_index_.begin() && std::prev(position)->second.end_block > first_block;
  return is_inside_previous ? std::prev(position) : position;
}

void Tail::insert_interval(const MapEntry& entry) {
  split_interval(entry.first_block);
  split_interval(entry.get_end_block());
  const auto position = extent_index_.erase(extent_index_.lower_bound(entry.first_block),
                                            extent_index_.lower_bound(entry.get_end_block()));
  extent_index_.emplace_hint(position, entry.first_block,
                             Interval{entry.get_end_block(), entry.version});
}

// Ensures that no interval contains both `block` - 1 and `block`.
void Tail::split_interval(uint64_t block) {
  const auto position = find_first_overlap(block);
  if (position != extent_index_.end() && position->first < block) {
    const auto [first_block, interval] = *position;
    extent_index_[first_block].end_block = block;
    extent_index_[block] = interval;
  }
}

void Tail::mark_overwritten(Item& item, Version last_snapshot_version) {
  if (item.entry.version > last_snapshot_version) {
    item.is_dead = true;
    replace_data(item, {});
  }
}

Buffer Tail::replace_data(Item& item, Buffer data) {
  add_usage(item, -1);
  std::swap(item.data, data);
  add_usage(item, 1);
  return data;
}

void Tail::remove_intervals(const MapEntry& entry) {
  auto position = extent_index_.lower_bound(entry.first_block);
  while (position != extent_index_.end() && position->first < entry.get_end_block()) {
    position =
        position->second.version == entry.version ? extent_index_.erase(position) : ++position;
  }
}

void Tail::add_usage(const Item& item, int64_t sign) {
  journal_block_count_ += item.entry.kind == EntryKind::kJournal ? sign : 0;
  const uint64_t padding_change =
      (journal_block_count_ == 0
           ? 0
           : subtract_saturating(kMinChunkJournalBlockCount, journal_block_count_)) -
      usage_.padding_block_count;
  for (TailUsage* usage : {&usage_, &total_usage_}) {
    usage->padding_block_count += padding_change;
    usage->entry_count += sign;
    usage->buffered_block_count += item.data.empty() ? 0 : sign;
    usage->extent_block_count +=
        item.entry.kind == EntryKind::kJournal ? 0 : sign * item.entry.block_count;
  }
}

}  // namespace caldera
