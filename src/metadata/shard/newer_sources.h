#pragma once

#include <algorithm>

#include "chunk/fragment_mask.h"
#include "metadata/shard/shard_state.h"

// An object that is newer than the first retention in its map was written after the substitution.
// If it is on all substitutes of its copy, it vanishes whenever that copy does.
namespace caldera {

// Returns, by map, the version that the map had at the first retention of one of its objects.
inline HashMap<uint64_t, uint64_t> find_first_retention_versions(const ShardState& state) {
  HashMap<uint64_t, uint64_t> first_versions;
  for (const auto& [key, record] : state.sources.get_records()) {
    for (const proto::Source& source : record->sources()) {
      if (find_source_object(source, state.shard)) {
        uint64_t& version = first_versions.try_emplace(source.map(), UINT64_MAX).first->second;
        version = std::min(version, source.map_version());
      }
    }
  }
  return first_versions;
}

// Whether the segment or chunk of `source` has a fragment on the disk of each of the fragments
// `on_substitutes` of `chunk`.
inline bool shares_all_substitutes(const proto::Source& source, const Chunk& chunk,
                                   FragmentMask on_substitutes) {
  const Placement placement = parse_stripe(source).value().placement;
  const FragmentMask shared = select_fragments(
      [&](uint32_t index) { return std::ranges::count(placement, chunk.placement[index]) != 0; });
  return (on_substitutes & ~shared) == 0;
}

}  // namespace caldera
