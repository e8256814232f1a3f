#pragma once

#include "management/check.h"

namespace caldera::management {

// The referenced fragments that are missing or corrupt.
struct InventoryDefects {
  HashSet<NodeId> unreachable_nodes;
  HashSet<FragmentId> fragments;  // On the other nodes.
  size_t node_count = 0;          // Of the nodes with any such fragment.
};

// Returns those of `fragments` that `shard` has released.
Task<Result<std::vector<FragmentId>>> find_garbage_fragments(Context context, ShardId shard,
                                                             std::span<const FragmentId> fragments);

// Compares one node's inventory with the references of `shards`, and adds the findings to `report`.
// Orphans are searched in all shards. Fails only if a shard does not answer.
//
// A fragment is durable before it is referenced, and is never referenced again once it is garbage.
// So one that is referenced both before and after it was found absent is really missing.
Task<Status> check_node_inventory(Context context, NodeId node, std::vector<ShardId> shards,
                                  CheckOptions options, CheckReport& report,
                                  InventoryDefects& defects);

}  // namespace caldera::management
