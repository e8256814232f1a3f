// The commands that decide which metadata nodes replicate each group.
#pragma once

#include "metadata/cluster/cluster_state.h"

namespace caldera {

// Puts every group on all members of the cluster group, with their preferred leaders in turn.
void create_initial_layouts(ClusterState& state, const proto::ClusterCommand::Bootstrap& command);

// Both follow the contracts of their requests.
Status set_group_layouts(ClusterState& state, const proto::SetGroupLayoutsRequest& request);
void settle_group(ClusterState& state, const proto::SettleGroupRequest& request);

}  // namespace caldera
