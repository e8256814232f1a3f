#pragma once

#include "metadata/cluster/cluster_options.h"
#include "metadata/cluster/cluster_state_machine.h"
#include "protocol/cluster_client.h"
#include "raft/group.h"

namespace caldera {

// What the services of the cluster group's leader work with.
struct ClusterContext {
  raft::Group& group;
  ClusterStateMachine& machine;
  ClusterClient& cluster;  // Tracks storage nodes.
  ClusterOptions options;
  Duration lease_duration{};  // Of the shards' sessions.

  // Valid until the next suspension.
  const ClusterState& get_state() const { return machine.get_state(); }
};

}  // namespace caldera
