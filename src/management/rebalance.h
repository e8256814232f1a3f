// Evens out the used share of the storage nodes, for example after some were added, and spreads
// the chunks that one rack's failure would make unreadable.
#pragma once

#include <functional>

#include "management/context.h"

namespace caldera::management {

// Of the active storage nodes.
struct RebalanceStatus {
  bool is_running = false;
  uint64_t imbalance_bytes = 0;      // See SpaceBalance.
  uint64_t exposed_chunk_count = 0;  // See FailureDomainMap.
  double min_used_fraction = 0;
  double max_used_fraction = 0;
};

// A rebalance covers the nodes that are active at its start. It ends by itself once they are
// balanced, or when no more fragments can move.
Task<Status> set_rebalance_running(Context context, bool is_running);

Task<Result<RebalanceStatus>> get_rebalance_status(Context context);

// Returns once no rebalance runs. Until then, it passes `imbalance_bytes` to `report_progress`, if
// set.
Task<Result<RebalanceStatus>> wait_for_rebalance(
    Context context, std::function<void(uint64_t)> report_progress = nullptr);

}  // namespace caldera::management
