#include "protocol/victim_selection.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>
#include <utility>

namespace caldera {
namespace {

// The minimum orders chunks by their gain while nothing is written. A relocation must pay for
// itself within the maximum.
constexpr double kMinAge = 0.001;
constexpr double kMaxAge = 4;

// Bounds the concurrent reads and the edit of one job.
constexpr size_t kMaxVictimCount = 1024;

struct Candidate {
  const Chunk* chunk;
  double score;

  std::pair<double, ObjectId> get_rank() const { return {-score, chunk->id}; }
};

double estimate_age(const Chunk& chunk, const proto::RelocationPolicy& policy) {
  const auto version_count =
      static_cast<double>(subtract_saturating(policy.newest_version(), chunk.version.value));
  return std::clamp(policy.newest_age() + version_count * policy.age_per_version(), kMinAge,
                    kMaxAge);
}

uint32_t count_fragments_on(const Chunk& chunk, const auto& ascending_nodes) {
  return std::ranges::count_if(chunk.placement, [&](NodeId node) {
    return std::ranges::binary_search(ascending_nodes, node.value);
  });
}

uint32_t count_absent_fragments(const Chunk& chunk, const proto::RelocationPolicy& policy) {
  return count_fragments_on(chunk, policy.absent_nodes());
}

}  // namespace

int64_t count_freed_blocks(const Chunk& chunk, uint32_t absent_fragment_count) {
  return int64_t{chunk.block_count} * (kFragmentCount - absent_fragment_count) / kFragmentCount -
         chunk.live_block_count;
}

// The chunk has lost blocks at the rate log(1 + gain) / age, and is assumed to continue so. Its
// copy can use the surplus nodes too, so unlike absent ones, they do not change whether it gains.
double compute_victim_score(const Chunk& chunk, const proto::RelocationPolicy& policy) {
  const double gain =
      static_cast<double>(count_freed_blocks(chunk, count_absent_fragments(chunk, policy))) /
      chunk.live_block_count;
  const double scarce_share =
      1 - static_cast<double>(count_fragments_on(chunk, policy.surplus_nodes())) / kFragmentCount;
  return gain > 0 ? scarce_share * estimate_age(chunk, policy) * (gain / std::log1p(gain) - 1) : 0;
}

VictimSelection select_victims(std::span<const Chunk> chunks, const proto::CompactionJob& job) {
  const proto::RelocationPolicy& policy = job.relocation();
  VictimSelection selection;
  if (policy.max_block_count() == 0) {
    return selection;
  }
  std::vector<Candidate> candidates;
  std::vector<Candidate> small_chunks;
  for (const Chunk& chunk : chunks) {
    if (chunk.version.value <= job.base_version() || chunk.version.value > job.last_version() ||
        chunk.live_block_count == 0 || chunk.has_lost_rows != (policy.salvage_round() != 0)) {
      continue;
    }
    if (chunk.has_lost_rows) {
      // In a fixed order, chunks without a readable block could use up the limit of every job.
      size_t hash = hash_value(chunk.id);
      boost::hash_combine(hash, policy.salvage_round());
      candidates.push_back({&chunk, static_cast<double>(hash)});
      continue;
    }
    const int64_t freed_count = count_freed_blocks(chunk, count_absent_fragments(chunk, policy));
    const double gain = static_cast<double>(freed_count) / chunk.live_block_count;
    const double score = compute_victim_score(chunk, policy);
    if (freed_count > 0 && gain >= policy.min_gain() && score >= policy.min_score()) {
      candidates.push_back({&chunk, score});
      selection.reclaimable_block_count += freed_count;
    } else if (freed_count >= 0 && chunk.block_count < policy.small_chunk_block_count()) {
      small_chunks.push_back({&chunk, score});
    }
  }
  std::ranges::sort(candidates, {}, &Candidate::get_rank);
  std::ranges::sort(small_chunks, {}, &Candidate::get_rank);

  uint64_t block_count = 0;
  const auto add_if_within_limits = [&](const Chunk* chunk) {
    if (selection.victims.empty() ||
        (block_count + chunk->live_block_count <= policy.max_block_count() &&
         selection.victims.size() < kMaxVictimCount)) {
      selection.victims.push_back(chunk);
      block_count += chunk->live_block_count;
    }
  };
  std::ranges::for_each(candidates, add_if_within_limits, &Candidate::chunk);
  const size_t scored_count = selection.victims.size();
  selection.live_block_count = block_count;
  std::ranges::for_each(small_chunks, add_if_within_limits, &Candidate::chunk);
  selection.coalesces_small_chunks =
      selection.victims.size() - scored_count >=
      (reclaims_padding(policy) ? kMinPaddedChunkCount : kMinCoalescedChunkCount);
  if (selection.coalesces_small_chunks) {
    selection.live_block_count = block_count;
  } else {
    selection.victims.resize(scored_count);
  }
  return selection;
}

}  // namespace caldera
