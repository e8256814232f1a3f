#pragma once

#include "simulation/cluster.h"

namespace caldera::simulation {

// Runs each `metadata declare-lost` command that status prints while every metadata node answers,
// and records a violation if it names a node without a disk fault. Restarts the metadata nodes if
// status asks for that. Does neither before their own disks have returned. Never returns.
Task<> run_printed_recovery_steps(Cluster& cluster);

// Runs `metadata force-quorum` if status still prints it after those steps, and then the printed
// `metadata resume-reclamation`. Returns once all groups work. Requires that no fault is active.
Task<Status> run_printed_disaster_recovery(Cluster& cluster);

}  // namespace caldera::simulation
