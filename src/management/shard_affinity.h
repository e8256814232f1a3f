// Pairs gateways with shards, because each batch of a gateway costs one commit for each shard that
// it touches. Gateways are numbered from 0 in the order of their names.
#pragma once

#include <algorithm>

#include "protocol/gateway_pairing.h"
#include "protocol/identifiers.h"

namespace caldera::management {

// Gateways `first_index` to `first_index + count - 1`, modulo the gateway count.
struct GatewayRange {
  size_t first_index = 0;
  size_t count = 0;
};

// Returns the gateways at which the volumes of `shard` are attached by default.
inline GatewayRange get_shard_gateways(ShardId shard, size_t shard_count, size_t gateway_count) {
  const size_t first_index = (shard.value - 1) * gateway_count / shard_count;
  const size_t end_index = shard.value * gateway_count / shard_count;
  return {first_index,
          std::max(end_index - first_index, std::min(gateway_count, kMinGatewaysPerShard))};
}

// Returns the shard of volumes that are created for one gateway. `random_value` chooses among the
// gateway's own shards if there are more shards than gateways.
inline ShardId select_gateway_shard(size_t gateway_index, size_t gateway_count, size_t shard_count,
                                    uint64_t random_value) {
  const size_t first_index = gateway_index * shard_count / gateway_count;
  const size_t end_index = (gateway_index + 1) * shard_count / gateway_count;
  return ShardId(first_index + random_value % std::max<size_t>(end_index - first_index, 1) + 1);
}

}  // namespace caldera::management
