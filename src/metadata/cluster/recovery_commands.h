// The commands of the cluster group in a disaster recovery. Their contracts are in recovery.proto.
#pragma once

#include "metadata/cluster/cluster_state.h"

namespace caldera {

Status begin_recovery(ClusterState& state, const proto::BeginRecoveryRequest& request);
Status reconcile_cluster(ClusterState& state, const proto::ReconcileCluster& command);

}  // namespace caldera
