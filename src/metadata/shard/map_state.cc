#include "metadata/shard/map_state.h"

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

proto::MapRoot make_map_root(const MapState& map) {
  proto::MapRoot root;
  *root.mutable_header() = make_map_header(map);
  std::string& tail = *root.mutable_tail();
  tail.reserve(map.tail.size() * sizeof(MapEntry));
  for (const MapEntry& entry : map.tail) {
    append_record(tail, entry);
  }
  for (const TailSegment& tail_segment : map.segments) {
    *root.add_segments() = to_proto(tail_segment.segment);
  }
  for (const Chunk& chunk : map.tail_chunks) {
    *root.add_tail_chunks() = to_proto(chunk);
  }
  for (const auto& [index, range] : map.ranges) {
    root.add_range_indexes(index);
  }
  return root;
}

proto::Range make_range_message(const MapState& map, uint64_t range_index) {
  proto::Range message;
  message.set_index(range_index);
  if (const RangeState* const range = map.ranges.find(range_index)) {
    message.set_edit_count(range->edit_count);
    message.mutable_pinned_segments()->Add(range->pinned_segments.begin(),
                                           range->pinned_segments.end());
    for (const StoredRun& stored : range->runs) {
      *message.add_runs() = to_proto(stored.run);
    }
    for (const Chunk& chunk : range->chunks) {
      *message.add_chunks() = to_proto(chunk);
    }
  }
  return message;
}

}  // namespace caldera
