#pragma once

#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace caldera {

// Runs one expensive task for each shard, and returns the first error in their order. Shards share
// event loops, so tasks that ran at once would add up to one long pause of all commits. Each starts
// once its predecessor has ended and as much time again has passed, but all start within 0.5 s.
Task<Status> run_staggered(std::vector<Task<Status>> tasks);

}  // namespace caldera
