#pragma once

#include "simulation/cluster.h"

namespace caldera::simulation {

// Runs each `metadata declare-lost` command that status prints while every metadata node answers,
// so that it names only disks that a fault has destroyed. Never returns.
Task<> declare_destroyed_replicas_lost(Cluster& cluster);

}  // namespace caldera::simulation
