// A backup locates the blocks of each region of a volume with one index. Blocks are stored in
// packs, which later backups share.
#pragma once

#include <span>
#include <vector>

#include "backup/repository.h"
#include "blockmap/map_difference.h"
#include "protocol/geometry.h"

namespace caldera::backup {

inline constexpr uint32_t kRegionBlockCount = kGiB / kBlockSize;
inline constexpr uint32_t kMaxPackBlockCount = 4 * kMiB / kBlockSize;

struct PackExtent {
  uint32_t region_offset = 0;  // All three count blocks.
  uint32_t pack_offset = 0;
  uint32_t block_count = 0;
};

std::vector<PackExtent> decode_extents(const format::Pack& pack);

// The index of a region in a new backup.
struct RegionPlan {
  // The packs from `first_new_pack` on lack their `object`, and must be uploaded.
  format::RegionIndex index;
  int first_new_pack = 0;
  std::vector<format::ObjectReference> superseded_packs;
};

// `changes` cover the region from its first block on, and compare it with the backup of `base`.
//
// Besides the changed blocks, the new packs get the rest of packs that are at most half used, but
// over time no more of those blocks than changes have superseded.
RegionPlan plan_region(const format::RegionIndex& base, std::span<const ComparedExtent> changes);

// Fails as Repository::read_object() does.
Task<Result<format::RegionIndex>> load_region_index(Repository& repository, uint64_t volume_id,
                                                    const format::Region& region);

}  // namespace caldera::backup
