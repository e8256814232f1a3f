#include "backup/region_index.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

namespace caldera::backup {
namespace {

using BlockMask = boost::dynamic_bitset<>;

// `extents` ascend in the region and in the pack.
void encode_extents(std::span<const PackExtent> extents, format::Pack& pack) {
  pack.clear_extents();
  for (PackExtent previous; const PackExtent& extent : extents) {
    pack.add_extents(extent.region_offset - previous.region_offset - previous.block_count);
    pack.add_extents(extent.pack_offset - previous.pack_offset - previous.block_count);
    pack.add_extents(extent.block_count);
    previous = extent;
  }
}

void append_block(std::vector<PackExtent>& extents, uint32_t region_offset, uint32_t pack_offset) {
  if (!extents.empty() &&
      extents.back().region_offset + extents.back().block_count == region_offset &&
      extents.back().pack_offset + extents.back().block_count == pack_offset) {
    ++extents.back().block_count;
  } else {
    extents.push_back({region_offset, pack_offset, 1});
  }
}

struct BasePack {
  const format::Pack* pack = nullptr;
  std::vector<PackExtent> live_extents;
  uint32_t live_count = 0;
  uint32_t superseded_count = 0;  // By this backup.
};

BasePack find_live_blocks(const format::Pack& pack, const BlockMask& unchanged_blocks) {
  BasePack result{&pack};
  for (const PackExtent& extent : decode_extents(pack)) {
    for (uint32_t index = 0; index < extent.block_count; ++index) {
      if (const uint32_t block = extent.region_offset + index;
          block < unchanged_blocks.size() && unchanged_blocks[block]) {
        append_block(result.live_extents, block, extent.pack_offset + index);
        ++result.live_count;
      } else {
        ++result.superseded_count;
      }
    }
  }
  return result;
}

void add_new_packs(const BlockMask& blocks, format::RegionIndex& index) {
  for (size_t block = blocks.find_first(); block != BlockMask::npos;) {
    std::vector<PackExtent> extents;
    uint32_t block_count = 0;
    for (; block != BlockMask::npos && block_count < kMaxPackBlockCount;
         block = blocks.find_next(block)) {
      append_block(extents, block, block_count++);
    }
    format::Pack& pack = *index.add_packs();
    pack.set_block_count(block_count);
    encode_extents(extents, pack);
  }
}

}  // namespace

std::vector<PackExtent> decode_extents(const format::Pack& pack) {
  std::vector<PackExtent> extents;
  PackExtent extent;
  for (int index = 0; index + 3 <= pack.extents_size(); index += 3) {
    extent = {extent.region_offset + extent.block_count + pack.extents(index),
              extent.pack_offset + extent.block_count + pack.extents(index + 1),
              pack.extents(index + 2)};
    extents.push_back(extent);
  }
  return extents;
}

RegionPlan plan_region(const format::RegionIndex& base, std::span<const ComparedExtent> changes) {
  const uint64_t first_block = changes.front().first_block;
  BlockMask missing_blocks(changes.back().end_block - first_block);
  BlockMask unchanged_blocks(missing_blocks.size());
  for (const ComparedExtent& extent : changes) {
    const uint64_t block_count = extent.end_block - extent.first_block;
    missing_blocks.set(extent.first_block - first_block, block_count, !extent.is_zero);
    unchanged_blocks.set(extent.first_block - first_block, block_count,
                         !extent.is_zero && !extent.is_changed);
  }

  std::vector<BasePack> packs;
  uint32_t credit = base.copy_credit();
  for (const format::Pack& pack : base.packs()) {
    credit += packs.emplace_back(find_live_blocks(pack, unchanged_blocks)).superseded_count;
  }
  std::ranges::sort(packs, {}, [](const BasePack& entry) {
    return static_cast<double>(entry.live_count) / entry.pack->block_count();
  });

  RegionPlan plan;
  for (const BasePack& entry : packs) {
    if (2 * entry.live_count <= entry.pack->block_count() && entry.live_count <= credit) {
      credit -= entry.live_count;
      plan.superseded_packs.push_back(entry.pack->object());
      continue;
    }
    format::Pack& pack = *plan.index.add_packs() = *entry.pack;
    encode_extents(entry.live_extents, pack);
    for (const PackExtent& extent : entry.live_extents) {
      missing_blocks.reset(extent.region_offset, extent.block_count);
    }
  }
  plan.index.set_copy_credit(std::min(credit, kMaxPackBlockCount / 2));
  plan.first_new_pack = plan.index.packs_size();
  add_new_packs(missing_blocks, plan.index);
  return plan;
}

Task<Result<format::RegionIndex>> load_region_index(Repository& repository, uint64_t volume_id,
                                                    const format::Region& region) {
  if (!region.has_object()) {
    co_return region.index();
  }
  co_return co_await repository.read_message<format::RegionIndex>(
      format_data_name(volume_id, region.object()));
}

}  // namespace caldera::backup
