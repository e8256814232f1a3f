#include "blockmap/tail.h"

#include <algorithm>

#include "runtime/scheduler.h"

namespace caldera {
namespace {

Version find_last_snapshot_below(const proto::MapHeader& header, Version version) {
  const auto& snapshots = header.snapshot_versions();
  const auto position = std::ranges::lower_bound(snapshots, version.value);
  return Version(position == snapshots.begin() ? 0 : *std::prev(position));
}

}  // namespace

Tail::Tail(ShardId shard, TailUsage& total_usage) : shard_(shard), total_usage_(total_usage) {}

Tail::~Tail() {
  for (const Item& item : items_) {
    add_usage(item, -1);
  }
}

Status Tail::load(const proto::MapRoot& root, Version last_version) {
  ASSIGN_OR_RETURN(const auto entries, parse_records<MapEntry>(root.tail()));
  remove_prefix(get_last_version());
  base_version_ = Version(root.header().destaged_version());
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
    if (entry.version != get_last_version() + 1 ||
        (entry.kind != EntryKind::kZero && !objects_.contains(entry.object))) {
      return make_error(ErrorCode::kCorrupt, "invalid tail entry: map={} version={} object={}",
                        root.header().map(), entry.version, entry.object);
    }
    append(entry, {}, find_last_snapshot_below(root.header(), entry.version));
  }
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
  if (entry.kind != EntryKind::kZero) {
    objects_.at(entry.object).last_version = entry.version;
  }
  items_.push_back({.entry = entry, .data = std::move(data), .append_time = get_time()});
  add_usage(items_.back(), 1);
  insert_interval(entry, last_snapshot_version);
}

void Tail::remove_prefix(Version version) {
  CALDERA_ASSERT(version <= get_last_version());
  for (; base_version_ < version; base_version_ = base_version_ + 1) {
    const Item& item = items_.front();
    if (!item.is_dead) {
      remove_intervals(item.entry);
    }
    add_usage(item, -1);
    items_.pop_front();
  }
  erase_if(objects_, [&](const auto& object) { return object.second.last_version <= version; });
}

void Tail::find_locations(uint64_t first_block, uint64_t end_block, LocationList& locations) const {
  for (auto position = find_first_overlap(first_block);
       position != index_.end() && position->first < end_block; ++position) {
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

Tail::Index::const_iterator Tail::find_first_overlap(uint64_t first_block) const {
  const auto position = index_.upper_bound(first_block);
  const bool is_inside_previous =
      position != index_.begin() && std::prev(position)->second.end_block > first_block;
  return is_inside_previous ? std::prev(position) : position;
}

void Tail::insert_interval(const MapEntry& entry, Version last_snapshot_version) {
  const Interval interval{entry.get_end_block(), entry.version};
  auto position = index_.lower_bound(entry.first_block);
  if (position != index_.end() && position->first == entry.first_block &&
      position->second.end_block == interval.end_block) {
    mark_overwritten(std::exchange(position->second, interval).version, last_snapshot_version);
    return;
  }
  const bool has_overlap =
      (position != index_.end() && position->first < interval.end_block) ||
      (position != index_.begin() && std::prev(position)->second.end_block > entry.first_block);
  if (has_overlap) {
    split_interval(entry.first_block);
    split_interval(interval.end_block);
    position = index_.lower_bound(entry.first_block);
    while (position != index_.end() && position->first < interval.end_block) {
      mark_overwritten(position->second.version, last_snapshot_version);
      position = index_.erase(position);
    }
  }
  index_.emplace_hint(position, entry.first_block, interval);
}

// Ensures that no interval contains both `block` - 1 and `block`.
void Tail::split_interval(uint64_t block) {
  const auto position = find_first_overlap(block);
  if (position != index_.end() && position->first < block) {
    const auto [first_block, interval] = *position;
    index_[first_block].end_block = block;
    index_[block] = interval;
  }
}

void Tail::mark_overwritten(Version version, Version last_snapshot_version) {
  Item& item = items_[get_item_index(version)];
  if (item.entry.kind == EntryKind::kJournal && version > last_snapshot_version) {
    add_usage(item, -1);
    item.is_dead = true;
    item.data = {};
    add_usage(item, 1);
  }
}

void Tail::remove_intervals(const MapEntry& entry) {
  auto position = index_.lower_bound(entry.first_block);
  while (position != index_.end() && position->first < entry.get_end_block()) {
    position = position->second.version == entry.version ? index_.erase(position) : ++position;
  }
}

void Tail::add_usage(const Item& item, int64_t sign) {
  for (TailUsage* usage : {&usage_, &total_usage_}) {
    usage->entry_count += sign;
    usage->buffered_block_count += item.data.empty() ? 0 : sign;
    usage->extent_block_count +=
        item.entry.kind == EntryKind::kJournal ? 0 : sign * item.entry.block_count;
  }
}

}  // namespace caldera
