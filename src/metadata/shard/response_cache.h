// The recorded responses that make a shard apply a request at most once. See protocol/request_id.h.
#pragma once

#include <functional>

#include "metadata/shard/shard_state.h"

namespace caldera {

// Returns the cached result of `request_id` for commands of `type`, or calls `apply_command` and
// caches its result. Fails with kRequestExpired.
Result<std::string> apply_once(ShardState& state, uint8_t type, const std::string& request_id,
                               const std::function<std::string()>& apply_command);

void evict_all_responses(ShardState& state);

}  // namespace caldera
