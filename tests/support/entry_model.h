// A naive reference model of what map entries show.
#pragma once

#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "protocol/map_types.h"
#include "runtime/random.h"

namespace caldera {

// The kind, the object and the offset in it.
using BlockLocation = std::tuple<EntryKind, ObjectId, uint32_t>;

// Returns the location of each block below `block_count` at `version`.
inline std::vector<std::optional<BlockLocation>> resolve_blocks(std::span<const MapEntry> entries,
                                                                Version version,
                                                                uint64_t block_count) {
  std::vector<std::optional<BlockLocation>> locations(block_count);
  std::vector<Version> versions(block_count);
  for (const MapEntry& entry : entries) {
    for (uint64_t block = entry.first_block; block < entry.get_end_block(); ++block) {
      if (entry.version <= version && entry.version > versions.at(block)) {
        versions[block] = entry.version;
        locations[block] = {entry.kind, entry.object,
                            entry.get_overlap(block, block + 1).object_offset};
      }
    }
  }
  return locations;
}

// Returns overlapping entries below `block_count`, with the versions that follow `base_version`.
inline std::vector<MapEntry> draw_entries(Random& random, Version base_version, size_t entry_count,
                                          uint64_t block_count) {
  std::vector<MapEntry> entries(entry_count);
  for (Version version = base_version; MapEntry & entry : entries) {
    entry.version = version = version + 1;
    entry.first_block = random.draw_below(block_count);
    const uint64_t max_length = random.draw_below(50) == 0 ? 60 : 3;
    entry.block_count =
        1 + random.draw_below(std::min(max_length, block_count - entry.first_block));
    if (random.draw_below(8) != 0) {
      entry.kind = EntryKind::kChunk;
      entry.object = {SessionId(1 + random.draw_below(3) * 1'000'000), random.draw_below(100)};
      entry.object_offset = random.draw_below(8000);
    }
  }
  return entries;
}

}  // namespace caldera
