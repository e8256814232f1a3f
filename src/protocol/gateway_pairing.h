#pragma once

#include <cstddef>

namespace caldera {

// By default, the volumes of one shard are attached at this many gateways or more, if they exist.
// With a shard for each gateway, a gateway then has volumes in as many shards.
inline constexpr size_t kMinGatewaysPerShard = 4;

}  // namespace caldera
