// Decides which volumes move to another shard or gateway. See docs/balancing.md.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "protocol/identifiers.h"

namespace caldera {

// A volume that a gateway has open.
struct OpenVolumeLoad {
  std::string name;
  ShardId shard;
  std::string holder;
  std::string home;  // The gateway in its URI, if that is known.
  double iops = 0;
  bool may_change_shard = false;
  bool may_change_gateway = false;
  bool may_return_home = false;  // Whether `holder` may have the volume only temporarily.
};

// The names of the volumes for each destination.
using ShardMoves = std::map<ShardId, std::vector<std::string>>;
using GatewayMoves = std::map<std::string, std::vector<std::string>>;

// Gathers the active volumes of each gateway that uses over twice as many shards as default
// attaches give one of `gateway_count` gateways, and takes one gateway off each shard above
// `hot_iops`. No move raises the number of shards of a gateway. Only `shards` get volumes.
ShardMoves plan_shard_moves(std::span<const OpenVolumeLoad> volumes,
                            std::span<const ShardId> shards, size_t gateway_count, double hot_iops);

// Relieves each gateway above `hot_iops`, and returns volumes to their homes while those stay well
// below it. `groups` has the group of each gateway that may get volumes.
GatewayMoves plan_gateway_moves(std::span<const OpenVolumeLoad> volumes,
                                const std::map<std::string, std::string>& groups, double hot_iops);

}  // namespace caldera
