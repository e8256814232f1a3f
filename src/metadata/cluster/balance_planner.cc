#include "metadata/cluster/balance_planner.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/gateway_pairing.h"

namespace caldera {
namespace {

// Up to this multiple of its default number of shards costs a gateway less than the moves would.
constexpr size_t kMaxShardCountFactor = 2;

// A less active volume is in too few batches to add messages.
constexpr double kMinActiveIops = 0.2;
// A less active gateway has no batches with several volumes.
constexpr double kMinGatewayIops = 50;

// Each gateway has at most 3 commits in flight, so fewer cannot saturate a shard's leader.
constexpr size_t kMinGatewaysOfHotShard = 3;

// A destination stays below this fraction of its source, or of `hot_iops` for a return. The reverse
// move then needs a large change of the load.
constexpr double kMaxDestinationFraction = 0.75;

// The active volumes of one gateway in one shard.
struct Share {
  double iops = 0;
  std::vector<std::string> movable_names;
  double movable_iops = 0;
  bool has_fixed_volume = false;
};

class ShardPlanner {
 public:
  ShardPlanner(std::span<const OpenVolumeLoad> volumes, std::span<const ShardId> shards,
               size_t gateway_count)
      : shards_(shards),
        default_shard_count_(std::clamp<size_t>(gateway_count, 1, kMinGatewaysPerShard)) {
    for (const OpenVolumeLoad& volume : volumes) {
      if (volume.iops < kMinActiveIops || std::ranges::count(shards, volume.shard) == 0) {
        continue;
      }
      shard_iops_[volume.shard] += volume.iops;
      // Otherwise the failover of a rack's gateways would move the volumes of all others.
      if (volume.may_return_home) {
        continue;
      }
      Share& share = shares_[volume.holder][volume.shard];
      share.iops += volume.iops;
      share.has_fixed_volume |= !volume.may_change_shard;
      if (volume.may_change_shard) {
        share.movable_names.push_back(volume.name);
        share.movable_iops += volume.iops;
      }
    }
  }

  ShardMoves plan_moves(double hot_iops) {
    for (auto& [gateway, shares] : shares_) {
      gather_volumes(shares);
    }
    // The loads of the shards are meaningful once the gateways have settled.
    if (moves_.empty()) {
      for (const ShardId shard : shards_) {
        if (shard_iops_[shard] >= hot_iops) {
          relieve_shard(shard);
        }
      }
    }
    return moves_;
  }

 private:
  using Shares = std::map<ShardId, Share>;

  void move_share(ShardId source, Share& share, ShardId destination) {
    std::vector<std::string>& names = moves_[destination];
    names.insert(names.end(), share.movable_names.begin(), share.movable_names.end());
    shard_iops_[source] -= share.movable_iops;
    shard_iops_[destination] += share.movable_iops;
    share.movable_names.clear();
  }

  // Keeps the shards that the gateway cannot leave, and then those that it uses more than others
  // do.
  void gather_volumes(Shares& shares) {
    double total_iops = 0;
    std::vector<ShardId> ranked_shards;
    for (const auto& [shard, share] : shares) {
      total_iops += share.iops;
      ranked_shards.push_back(shard);
    }
    if (shares.size() <= kMaxShardCountFactor * default_shard_count_ ||
        total_iops < kMinGatewayIops) {
      return;
    }
    std::ranges::sort(ranked_shards, {}, [&](ShardId shard) {
      const Share& share = shares.at(shard);
      return std::tuple(!share.has_fixed_volume, shard_iops_[shard] - 2 * share.iops, shard);
    });
    const auto kept_shards = std::span(ranked_shards).first(default_shard_count_);
    for (auto& [shard, share] : shares) {
      if (std::ranges::count(kept_shards, shard) == 0 && !share.has_fixed_volume) {
        move_share(shard, share, find_least_loaded_shard(kept_shards));
      }
    }
  }

  ShardId find_least_loaded_shard(std::span<const ShardId> shards) {
    return std::ranges::min(shards, {}, [&](ShardId shard) { return shard_iops_[shard]; });
  }

  void relieve_shard(ShardId source) {
    const ShardId destination = find_least_loaded_shard(shards_);
    const double ideal_iops = (shard_iops_[source] - shard_iops_[destination]) / 2;
    Share* best = nullptr;
    size_t gateway_count = 0;
    for (auto& [gateway, shares] : shares_) {
      const auto position = shares.find(source);
      if (position == shares.end()) {
        continue;
      }
      ++gateway_count;
      Share& share = position->second;
      if (!share.has_fixed_volume &&
          shard_iops_[destination] + share.iops <= kMaxDestinationFraction * shard_iops_[source] &&
          (best == nullptr ||
           std::abs(share.iops - ideal_iops) < std::abs(best->iops - ideal_iops))) {
        best = &share;
      }
    }
    if (best != nullptr && gateway_count >= kMinGatewaysOfHotShard) {
      move_share(source, *best, destination);
    }
  }

  std::span<const ShardId> shards_;
  size_t default_shard_count_;
  std::map<std::string, Shares> shares_;  // By gateway.
  std::map<ShardId, double> shard_iops_;
  ShardMoves moves_;
};

}  // namespace

ShardMoves plan_shard_moves(std::span<const OpenVolumeLoad> volumes,
                            std::span<const ShardId> shards, size_t gateway_count,
                            double hot_iops) {
  return ShardPlanner(volumes, shards, gateway_count).plan_moves(hot_iops);
}

GatewayMoves plan_gateway_moves(std::span<const OpenVolumeLoad> volumes,
                                const std::map<std::string, std::string>& groups, double hot_iops) {
  std::map<std::string, double> gateway_iops;
  std::vector<const OpenVolumeLoad*> candidates;
  for (const OpenVolumeLoad& volume : volumes) {
    gateway_iops[volume.holder] += volume.iops;
    if (volume.may_change_gateway && groups.contains(volume.holder)) {
      candidates.push_back(&volume);
    }
  }
  std::ranges::sort(candidates, std::greater(), &OpenVolumeLoad::iops);
  const auto is_peer = [&](const OpenVolumeLoad& volume, const std::string& gateway) {
    return gateway != volume.holder && groups.contains(gateway) &&
           groups.at(gateway) == groups.at(volume.holder);
  };
  GatewayMoves moves;
  for (const OpenVolumeLoad* const volume : candidates) {
    const double source_iops = gateway_iops[volume->holder];
    const std::string* destination = nullptr;
    if (is_peer(*volume, volume->home) &&
        gateway_iops[volume->home] + volume->iops <= kMaxDestinationFraction * hot_iops) {
      destination = &volume->home;
    } else if (source_iops >= hot_iops && volume->iops >= kMinActiveIops) {
      double min_iops = kMaxDestinationFraction * source_iops - volume->iops;
      for (const auto& [gateway, group] : groups) {
        if (is_peer(*volume, gateway) && gateway_iops[gateway] < min_iops) {
          min_iops = gateway_iops[gateway];
          destination = &gateway;
        }
      }
    }
    if (destination != nullptr) {
      moves[*destination].push_back(volume->name);
      gateway_iops[volume->holder] -= volume->iops;
      gateway_iops[*destination] += volume->iops;
    }
  }
  return moves;
}

}  // namespace caldera
