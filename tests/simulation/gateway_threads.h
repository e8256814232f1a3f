#pragma once

#include "gateway/options.h"
#include "runtime/runtime.h"
#include "runtime/wait.h"

namespace caldera::simulation {

struct GatewayThreads {
  size_t count = 1;
  // A function that one thread posts to another runs after a random time up to this.
  Duration max_post_delay = 100us;
};

// Does what a gateway process does, with all of its threads on the current Scheduler.
Task<Status> run_gateway(Runtime runtime, GatewayOptions options, GatewayThreads threads,
                         WaitQueue& termination_requested);

}  // namespace caldera::simulation
