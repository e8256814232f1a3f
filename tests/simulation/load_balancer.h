#pragma once

#include <vector>

#include "runtime/runtime.h"

namespace caldera::simulation {

// Relays each connection to `address` to a random one of `servers`, until it is cancelled.
Task<> run_load_balancer(Runtime runtime, Address address, std::vector<Address> servers);

}  // namespace caldera::simulation
