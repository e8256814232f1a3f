// Reports metadata that was rolled back or lost, and the state of its recovery.
#pragma once

#include <vector>

#include "management/status.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/history.pb.h"

namespace caldera::management {

// Asks the leader of the group of `layout`, and gives a new leader time to confirm its history.
Task<Result<proto::HistoryStatus>> load_history_status(Context context, proto::GroupLayout layout);

// Adds the problems that `histories` show to `status`, whose `nodes` must be set.
void assess_histories(const std::vector<proto::HistoryStatus>& histories, ClusterStatus& status);

}  // namespace caldera::management
