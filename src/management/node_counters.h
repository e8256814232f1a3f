#pragma once

#include "base/counters.h"
#include "management/nodes.h"

namespace caldera::management {

// How long a node may take to return its statistics.
inline constexpr Duration kStatisticsTimeout = 1s;

// Fails at once if the cluster considers `node` down.
Task<Result<CounterValues>> fetch_node_counters(Context context, const NodeInfo& node);

}  // namespace caldera::management
