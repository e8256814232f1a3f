// Decides whether the placement of nodes on hosts and racks can keep the guarantees.
#pragma once

#include <functional>
#include <span>

#include "cli/deployment/inventory.h"

namespace caldera::cli {

// Returns the same text for all names of one IP address.
using HostResolver = std::function<std::string(const Address&)>;

// Fails with kConflict and lists every violated rule. Otherwise returns warnings about the failures
// that the layout survives only with stalled writes, or not at all.
Result<std::vector<std::string>> check_layout(std::span<const InventoryNode> nodes,
                                              const HostResolver& resolve_host);

}  // namespace caldera::cli
