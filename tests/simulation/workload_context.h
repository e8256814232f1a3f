#pragma once

#include "simulation/cell_data.h"
#include "simulation/cluster.h"
#include "simulation/workload_options.h"

namespace caldera::simulation {

// What the parts of a workload share. They all run in the client process.
struct WorkloadContext {
  WorkloadContext(Cluster& simulated_cluster, WorkloadOptions workload_options)
      : cluster(simulated_cluster),
        options(workload_options),
        report(cluster.get_report()),
        network(cluster.get_client().get_runtime().network),
        random(cluster.get_simulator().get_random()()) {}

  Cluster& cluster;
  WorkloadOptions options;
  Report& report;
  Network& network;
  SeededRandom random;
  WriteId last_write_id = kZeros;
};

}  // namespace caldera::simulation
