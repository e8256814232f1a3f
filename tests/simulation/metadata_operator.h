#pragma once

#include "runtime/semaphore.h"
#include "simulation/cluster.h"

namespace caldera::simulation {

// Runs each `metadata declare-lost` command that status prints while every metadata node answers,
// and records a violation if it names a node without a disk fault. Restarts the metadata nodes if
// status asks for that. Does neither before their own disks have returned. Never returns.
// A restart waits for `status_lock`.
Task<> run_printed_recovery_steps(Cluster& cluster, Semaphore& status_lock);

// Runs `metadata force-quorum` if status still prints it after those steps, and then the printed
// `metadata resume-reclamation`. Returns once all groups work. Requires that no fault is active.
// Holds `status_lock` during each status query, which a restart would leave without a diagnosis.
Task<Status> run_printed_disaster_recovery(Cluster& cluster, Semaphore& status_lock);

}  // namespace caldera::simulation
