#pragma once

#include "management/status.h"
#include "simulation/cluster.h"

namespace caldera::simulation {

// The node timeout of 3 s, a heartbeat that a fault delays by up to 2 s, and the clocks' drift.
inline constexpr Duration kNodeDetectionPeriod = 5500ms;

// Returns the worst set of nodes whose failure `status` claims to tolerate, including those that it
// should have found to be down. `status` was requested at `request_time`, and has just arrived. All
// data must be readable without these nodes, once the other processes run and the network is whole.
//
// A fault within its detection period counts as one of the tolerated failures. For damage that only
// a read detects, that period is over if it precedes `scrub_start_time`. Returns nullopt if such
// faults alone exceed the claim, or if nothing is claimed.
std::optional<NodeList> choose_tolerated_failures(Cluster& cluster,
                                                  const management::ClusterStatus& status,
                                                  Instant request_time, Instant scrub_start_time);

}  // namespace caldera::simulation
