#include "blockmap/scan_steps.h"

#include <algorithm>

#include "protocol/map_loader.h"
#include "protocol/map_types.h"

namespace caldera {
namespace {

// Bounds the map entries in memory. A step of this many blocks cannot exceed it.
constexpr uint64_t kMaxStepEntryCount = kGiB / kBlockSize;

// A region with at most kMaxStepEntryCount entries is one step.
constexpr uint64_t kRegionBlockCount = kTiB / kBlockSize;

// Returns an upper bound for the entries of `map` and its ancestors in each region.
Task<Result<std::vector<uint64_t>>> count_region_entries(ClusterClient& cluster, MapReference map,
                                                         uint64_t region_count,
                                                         RetryOptions options) {
  std::vector<uint64_t> counts(region_count);
  const auto add_entries = [&](BlockInterval blocks, uint64_t entry_count) {
    for (uint64_t index = blocks.first_block / kRegionBlockCount;
         index < region_count && index * kRegionBlockCount < blocks.end_block; ++index) {
      counts[index] += entry_count;
    }
  };
  while (!map.is_severed()) {
    proto::LoadMapRequest request;
    request.set_map(map.map.value);
    CO_ASSIGN_OR_RETURN(const proto::MapRoot root,
                        co_await load_map_root(cluster, map.shard, request, options));
    add_entries({0, UINT64_MAX}, root.tail().size() / sizeof(MapEntry));
    const uint64_t range_size = root.header().range_block_count();
    for (const uint64_t index : root.range_indexes()) {
      proto::LoadRangeRequest range_request;
      range_request.set_map(map.map.value);
      range_request.set_range_index(index);
      CO_ASSIGN_OR_RETURN(const proto::LoadRangeResponse response,
                          co_await load_map_range(cluster, map.shard, range_request, options));
      for (const proto::Run& run : response.range().runs()) {
        add_entries({index * range_size, (index + 1) * range_size}, run.entry_count());
      }
    }
    if (!root.header().has_parent()) {
      break;
    }
    map = from_proto(root.header().parent());
  }
  co_return counts;
}

}  // namespace

Task<std::vector<BlockInterval>> plan_scan_steps(ClusterClient& cluster, ShardId shard, MapId map,
                                                 uint64_t block_count, Instant deadline) {
  const uint64_t region_count = divide_round_up(block_count, kRegionBlockCount);
  std::vector<uint64_t> counts(region_count, UINT64_MAX);
  if (region_count > 1) {
    auto load = count_region_entries(cluster, {shard, map}, region_count, {.deadline = deadline});
    counts = (co_await load).value_or(counts);
  }
  // The sparse regions come first, before a writer can add many entries to them.
  std::vector<BlockInterval> steps;
  std::vector<BlockInterval> dense_steps;
  for (uint64_t block = 0; block < block_count;) {
    const bool is_sparse = counts[block / kRegionBlockCount] <= kMaxStepEntryCount;
    const uint64_t end_block =
        std::min(block + (is_sparse ? kRegionBlockCount : kMaxStepEntryCount), block_count);
    (is_sparse ? steps : dense_steps).push_back({block, end_block});
    block = end_block;
  }
  steps.insert(steps.end(), dense_steps.begin(), dense_steps.end());
  co_return steps;
}

}  // namespace caldera
