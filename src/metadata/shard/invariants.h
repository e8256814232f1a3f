#pragma once

#include "metadata/shard/shard_state.h"

namespace caldera {

// Checks that the tables of `state` agree with each other and with its derived indexes, as they
// must between commands. Takes time linear in the size of `state`. Fails with kCorrupt.
Status check_invariants(const ShardState& state);

}  // namespace caldera
