#include "metadata/shard/map_state.h"

#include <algorithm>

#include "base/hash_map.h"

namespace caldera {

OverwriteCounts& OverwriteCounts::operator+=(const OverwriteCounts& other) {
  written_block_count += other.written_block_count;
  zeroed_block_count += other.zeroed_block_count;
  return *this;
}

OverwriteCounts RangeState::get_overwrite_counts() const {
  OverwriteCounts total;
  for (const StoredRun& run : runs) {
    total += run.overwrites;
  }
  return total;
}

size_t MapState::count_tail_entries(Version last_version) const {
  const auto is_counted = [&](const MapEntry& entry) { return entry.version <= last_version; };
  return std::partition_point(tail.begin(), tail.end(), is_counted) - tail.begin();
}

uint64_t MapState::get_stored_block_count() const {
  uint64_t total = tail_chunks.get_stored_block_count();
  for (const TailSegment& tail_segment : segments) {
    total += tail_segment.segment.block_count;
  }
  for (const auto& [index, range] : ranges) {
    total += range->chunks.get_stored_block_count();
  }
  return total;
}

proto::MapHeader make_map_header(const MapState& map) {
  proto::MapHeader header;
  header.set_map(map.id.value);
  header.set_epoch(map.epoch.value);
  header.set_version(map.version.value);
  header.set_destaged_version(map.destaged_version.value);
  for (const auto& [version, reference_count] : map.retained_versions) {
    header.add_snapshot_versions(version.value);
  }
  header.set_is_writable(map.is_writable);
  if (map.parent) {
    *header.mutable_parent() = to_proto(*map.parent);
  }
  header.set_range_block_count(map.range_block_count);
  header.set_edit_count(map.edit_count);
  return header;
}

proto::MapRoot make_map_root(const MapState& map, Version start_after, size_t max_entry_count) {
  proto::MapRoot root;
  *root.mutable_header() = make_map_header(map);
  const size_t skipped_count = map.count_tail_entries(start_after);
  const size_t entry_count = std::min(map.tail.size() - skipped_count, max_entry_count);
  const bool is_whole_tail = entry_count == map.tail.size();
  std::string& tail = *root.mutable_tail();
  tail.reserve(entry_count * sizeof(MapEntry));
  HashSet<ObjectId> objects;
  std::for_each_n(map.tail.begin() + static_cast<ptrdiff_t>(skipped_count), entry_count,
                  [&](const MapEntry& entry) {
                    append_record(tail, entry);
                    if (!is_whole_tail) {
                      objects.insert(entry.object);
                    }
                  });
  for (const TailSegment& tail_segment : map.segments) {
    const bool is_only_pinned = tail_segment.last_version <= map.destaged_version;
    if (is_only_pinned ? start_after == Version()
                       : is_whole_tail || objects.contains(tail_segment.segment.id)) {
      *root.add_segments() = to_proto(tail_segment.segment);
    }
  }
  for (const Chunk& chunk : map.tail_chunks) {
    if (is_whole_tail || objects.contains(chunk.id)) {
      *root.add_tail_chunks() = to_proto(chunk);
    }
  }
  for (const auto& [index, range] : map.ranges) {
    root.add_range_indexes(index);
  }
  return root;
}

proto::Range make_range_message(const RangeState& range, uint64_t range_index,
                                size_t first_item_index, size_t max_item_count) {
  proto::Range message;
  message.set_index(range_index);
  message.set_edit_count(range.edit_count);
  const size_t end_index = std::min(first_item_index + max_item_count, range.get_item_count());
  const size_t first_segment_index = range.runs.size() + range.chunks.size();
  for (size_t index = first_item_index; index < end_index; ++index) {
    if (index < range.runs.size()) {
      *message.add_runs() = to_proto(range.runs[index].run);
    } else if (index < first_segment_index) {
      *message.add_chunks() =
          to_proto(*(range.chunks.begin() + static_cast<ptrdiff_t>(index - range.runs.size())));
    } else {
      *message.add_pinned_segments() = range.pinned_segments[index - first_segment_index];
    }
  }
  return message;
}

}  // namespace caldera
