#pragma once

#include "metadata/cluster/cluster_state.h"
#include "metadata/recovery/cluster_summary.pb.h"

namespace caldera {

proto::ClusterSummary make_cluster_summary(const ClusterState& state);

}  // namespace caldera
