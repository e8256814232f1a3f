// Ends a recovery election without the absent members, if the storage nodes prove that the
// candidate holds every acknowledged change. See journal/witnessed-restart.md.
#pragma once

#include <functional>
#include <map>

#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/recovery/history.h"
#include "protocol/cluster_client.h"
#include "raft/group.h"

namespace caldera {

struct RestartContext {
  ClusterClient& cluster;
  const ClusterStateMachine& cluster_machine;  // Of this node's replica.
  // Returns the open groups. They must outlive run_witnessed_restarts().
  std::function<std::map<ShardId, raft::Group*>()> list_groups;
  std::function<const History&(ShardId)> get_history;  // Of the applied state.
  Duration delay;                                      // See ClusterOptions::restart_delay.
};

// Runs until cancelled.
Task<> run_witnessed_restarts(RestartContext context);

}  // namespace caldera
