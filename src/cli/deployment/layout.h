// Decides whether the placement of nodes on hosts and racks can keep the guarantees.
#pragma once

#include <span>

#include "cli/deployment/inventory.h"

namespace caldera::cli {

// Fails with kConflict and lists every violated rule. Otherwise returns warnings about the failures
// that the layout survives only with stalled writes, or not at all.
Result<std::vector<std::string>> check_layout(std::span<const InventoryNode> nodes);

}  // namespace caldera::cli
