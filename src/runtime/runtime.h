#pragma once

#include "runtime/network.h"
#include "runtime/random.h"

namespace caldera {

// What a role sees of the world, besides its Disk and the current Scheduler's Clock. The io_uring
// event loop and the simulator both provide it. It belongs to one thread.
struct Runtime {
  Network& network;  // For traffic between nodes: authenticated and encrypted in production.
  Random& random;
};

}  // namespace caldera
