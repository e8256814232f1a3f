#pragma once

#include <functional>

#include "base/result.h"
#include "protocol/cluster.pb.h"
#include "protocol/identifiers.h"
#include "runtime/task.h"

namespace caldera {

// Runs the expensive `make_task(shard)` for each shard in `layouts`, and returns the first error.
// Tasks of shards that share a node would add up to one long pause of its commits, so only shards
// without a common node run in the same round. A round starts once the first task of its
// predecessor has ended and as much time again has passed, but all start within 0.5 s.
Task<Status> run_staggered(std::vector<proto::GroupLayout> layouts,
                           std::function<Task<Status>(ShardId)> make_task);

}  // namespace caldera
