#pragma once

#include <string>

#include "simulation/cluster.h"
#include "simulation/fault_injector.h"
#include "simulation/workload_options.h"

namespace caldera::simulation {

// Everything that a seed decides before its run starts.
struct Scenario {
  SimulatorOptions simulator;
  ClusterConfiguration cluster;
  WorkloadOptions workload;
  FaultOptions faults;
  std::optional<FaultOptions> disaster_faults;  // Of a last round, with a SequenceWriter.

  // Each round runs the workload under faults, lets the cluster heal, and verifies it.
  uint32_t round_count = 1;
  Duration round_duration;
  // Whether the failures that the status tolerates are inflicted before the cluster has healed.
  bool audits_status_under_faults = false;
  // Whether a last round requires requests and repair to finish while tolerated faults last.
  bool checks_progress = false;
};

Scenario draw_scenario(uint64_t seed);

// Returns the main settings, as one line.
std::string format_scenario(const Scenario& scenario);

}  // namespace caldera::simulation
