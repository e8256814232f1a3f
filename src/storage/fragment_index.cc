#include "storage/fragment_index.h"

#include <algorithm>

namespace caldera::storage {

LocatedExtent locate_extent(const FragmentId& id, const SegmentFragment& segment, size_t index) {
  const uint32_t offset = index == 0 ? 0 : segment[index - 1].end_offset;
  const SegmentExtent& extent = segment[index];
  return {{id, offset, extent.end_offset - offset, extent.checksum}, extent.position};
}

size_t find_extent_index(const SegmentFragment& segment, uint32_t offset) {
  return std::ranges::upper_bound(segment, offset, {}, &SegmentExtent::end_offset) -
         segment.begin();
}

uint32_t FragmentIndex::get_length(const FragmentId& id) const {
  if (const SegmentFragment* segment = find_segment(id)) {
    return segment->back().end_offset;
  }
  const ChunkFragment* chunk = find_chunk(id);
  return chunk == nullptr ? 0 : chunk->length;
}

std::vector<FragmentLength> FragmentIndex::list_fragments(std::optional<FragmentId> start_after,
                                                          size_t limit) const {
  std::vector<FragmentLength> page;
  const auto chunks = chunks_.list_after(start_after);
  const auto segments = segments_.list_after(start_after);
  auto chunk = chunks.begin();
  auto segment = segments.begin();
  while (page.size() < limit && (chunk != chunks.end() || segment != segments.end())) {
    if (segment == segments.end() || (chunk != chunks.end() && *chunk.base() < *segment.base())) {
      const auto& [id, fragment] = *chunk++;
      page.push_back({id, fragment.length});
    } else {
      const auto& [id, fragment] = *segment++;
      page.push_back({id, fragment.back().end_offset});
    }
  }
  return page;
}

void FragmentIndex::insert_chunk(const FragmentId& id, ChunkFragment chunk) {
  CALDERA_ASSERT(chunk.length > 0 && chunk.length <= wal::get_total_length(chunk.extents));
  erase_fragment(id);
  used_bytes_ += wal::get_total_length(chunk.extents);
  extent_count_ += chunk.extents.size();
  chunks_.insert_fragment(id, std::move(chunk));
}

void FragmentIndex::apply_extent(const LocatedExtent& located) {
  const AppendExtent& extent = located.extent;
  const SegmentExtent entry{located.position, extent.offset + extent.length, extent.checksum};
  CALDERA_ASSERT(entry.end_offset > extent.offset);
  SegmentFragment* const found = segments_.find_fragment(extent.fragment);
  if (found == nullptr) {
    if (extent.offset != 0 || find_chunk(extent.fragment) != nullptr) {
      return;
    }
    segments_.insert_fragment(extent.fragment, SegmentFragment{entry});
  } else if (SegmentFragment& segment = *found; extent.offset == segment.back().end_offset) {
    segment.push_back(entry);
  } else {
    const size_t index = find_extent_index(segment, extent.offset);
    if (index == segment.size()) {
      return;
    }
    const LocatedExtent previous = locate_extent(extent.fragment, segment, index);
    if (previous.extent.offset != extent.offset || previous.extent.length != extent.length) {
      return;
    }
    account_extent(previous, -1);
    segment[index] = entry;
  }
  account_extent(located, 1);
}

wal::ExtentList FragmentIndex::erase_fragment(const FragmentId& id) {
  if (const auto segment = segments_.extract_fragment(id)) {
    for (size_t index = 0; index < segment->size(); ++index) {
      account_extent(locate_extent(id, *segment, index), -1);
    }
  } else if (auto chunk = chunks_.extract_fragment(id)) {
    used_bytes_ -= wal::get_total_length(chunk->extents);
    extent_count_ -= chunk->extents.size();
    return std::move(chunk->extents);
  }
  return {};
}

uint64_t FragmentIndex::get_history_position(ShardId group) const {
  const auto entry = history_positions_.find(group);
  return entry == history_positions_.end() ? 0 : entry->second;
}

void FragmentIndex::raise_history_position(ShardId group, uint64_t position) {
  history_positions_[group] = std::max(get_history_position(group), position);
  if (const auto entry = witnessed_commits_.find(group);
      entry != witnessed_commits_.end() &&
      entry->second.header.last_position <= get_history_position(group)) {
    entry->second = {{.fence_position = entry->second.header.fence_position}};
  }
}

WitnessedCommits FragmentIndex::get_witnessed_commits(ShardId group) const {
  const auto entry = witnessed_commits_.find(group);
  return entry == witnessed_commits_.end() ? WitnessedCommits() : entry->second;
}

void FragmentIndex::merge_witnessed_commits(ShardId group, const WitnessedCommits& commits) {
  witnessed_commits_[group].merge(commits);
  if (commits.header.base_position != 0) {
    raise_history_position(group, commits.header.base_position);
  }
}

void FragmentIndex::infer_history_positions() {
  const auto infer_positions = [this, stored = history_positions_](const auto& fragments) {
    for (const auto& [id, fragment] : fragments.list_after()) {
      if (!stored.contains(id.shard)) {
        raise_history_position(id.shard, id.object.session.value);
      }
    }
  };
  infer_positions(chunks_);
  infer_positions(segments_);
}

uint64_t FragmentIndex::get_live_bytes(uint64_t zone_index) const {
  const auto position = live_bytes_by_zone_.find(zone_index);
  return position == live_bytes_by_zone_.end() ? 0 : position->second;
}

void FragmentIndex::account_extent(const LocatedExtent& located, int sign) {
  used_bytes_ += sign * int64_t{located.extent.length};
  extent_count_ += sign;
  const wal::LogPosition end = located.position + located.extent.length;
  uint64_t overhead = sizeof(AppendExtent);
  for (wal::LogPosition start = located.position; start < end;) {
    const uint64_t zone_index = start / zone_size_;
    const uint64_t length = std::min(end, (zone_index + 1) * zone_size_) - start;
    uint64_t& live_bytes = live_bytes_by_zone_[zone_index];
    CALDERA_ASSERT(sign > 0 || live_bytes >= length + overhead);
    live_bytes += sign * static_cast<int64_t>(length + std::exchange(overhead, 0));
    if (live_bytes == 0) {
      live_bytes_by_zone_.erase(zone_index);
    }
    start += length;
  }
}

}  // namespace caldera::storage
