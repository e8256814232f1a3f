#pragma once

#include <span>

#include "management/nodes.h"

namespace caldera::management {

// The nodes that an operation applies to. Exactly one of `names`, `host` and `rack` is set.
struct NodeSelection {
  std::vector<std::string> names;
  std::optional<std::string> host;
  std::optional<std::string> rack;
  // The operator whose stop permits the operation takes or ends. If it is empty, the permit has no
  // holder, and an end removes those of all holders.
  std::string permit_holder;
};

// Returns the selected elements of `nodes`. A host or a rack selects its nodes of `roles`, and a
// name must be one of those. Fails with kNotFound or kInvalidArgument.
Result<std::vector<NodeInfo>> select_nodes(std::span<const NodeInfo> nodes,
                                           const NodeSelection& selection,
                                           std::span<const NodeRole> roles);

std::vector<std::string> list_node_names(std::span<const NodeInfo> nodes);

inline constexpr std::array kStorageRole{NodeRole::kStorage};

}  // namespace caldera::management
