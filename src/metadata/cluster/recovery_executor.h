#pragma once

#include "metadata/cluster/cluster_history.h"

namespace caldera {

// After a restore or a forced quorum, the groups continue from states of different ages. This makes
// them agree, and then lets them serve. It runs on the cluster group's leader until it is
// cancelled, and a new leader repeats all steps.
Task<> execute_recoveries(ClusterContext context, const ClusterHistory& history);

}  // namespace caldera
