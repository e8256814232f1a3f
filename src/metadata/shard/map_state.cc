#include "metadata/shard/map_state.h"

#include <algorithm>

namespace caldera {

const Chunk* ChunkTable::find(ObjectId id) const {
  const auto position = std::ranges::lower_bound(chunks_, id, {}, &Chunk::id);
  return position != chunks_.end() && position->id == id ? &*position : nullptr;
}

void ChunkTable::insert(Chunk chunk) {
  stored_block_count_ += chunk.block_count;
  live_block_count_ += chunk.live_block_count;
  if (chunks_.size() == chunks_.capacity()) {
    // Chunk tables are most of a shard's memory, so they grow by an eighth instead of doubling.
    chunks_.reserve(chunks_.size() + chunks_.size() / 8 + 1);
  }
  const auto position = std::ranges::lower_bound(chunks_, chunk.id, {}, &Chunk::id);
  chunks_.insert(position, std::move(chunk));
}

void ChunkTable::replace(Chunk chunk) {
  Chunk& current = *get_position(chunk.id);
  CALDERA_ASSERT(current.block_count == chunk.block_count);
  live_block_count_ = live_block_count_ - current.live_block_count + chunk.live_block_count;
  current = std::move(chunk);
}

Chunk ChunkTable::extract(ObjectId id) {
  const auto position = get_position(id);
  Chunk chunk = std::move(*position);
  chunks_.erase(position);
  stored_block_count_ -= chunk.block_count;
  live_block_count_ -= chunk.live_block_count;
  return chunk;
}

std::vector<Chunk>::iterator ChunkTable::get_position(ObjectId id) {
  const auto position = std::ranges::lower_bound(chunks_, id, {}, &Chunk::id);
  CALDERA_ASSERT(position != chunks_.end() && position->id == id);
  return position;
}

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
  root.mutable_tail()->assign(to_string_view(std::as_bytes(std::span(map.tail))));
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
