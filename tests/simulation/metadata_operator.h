#pragma once

#include "simulation/cluster.h"

namespace caldera::simulation {

// Runs each `metadata declare-lost` command that status prints while every metadata node answers,
// and records a violation if it names a node without a disk fault. Restarts the metadata nodes if
// status asks for that. Does neither before their own disks have returned. Never returns.
Task<> run_printed_recovery_steps(Cluster& cluster);

}  // namespace caldera::simulation
