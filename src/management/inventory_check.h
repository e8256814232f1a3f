#pragma once

#include "management/check.h"
#include "runtime/semaphore.h"

namespace caldera::management {

// Bounds the memory of a check, which holds the inventories of this many fragments at once.
inline constexpr uint64_t kMaxListedFragmentCount = 2 << 20;

// What the shards reference on one node.
struct NodeReferences {
  std::vector<ShardId> shards;
  uint64_t fragment_count = 0;
};

// The fragments that are missing or corrupt. Some may have been released since their listing.
struct InventoryDefects {
  HashSet<NodeId> unreachable_nodes;
  HashSet<FragmentId> fragments;  // On the other nodes.
  // Of the other nodes with a fragment that is corrupt, or missing and still referenced.
  size_t node_count = 0;
};

// Returns those of `fragments` that `shard` has released.
Task<Result<std::vector<FragmentId>>> find_garbage_fragments(Context context, ShardId shard,
                                                             std::span<const FragmentId> fragments);

// Compares one node's inventory with its `references`, and adds the findings to `report`. Orphans
// are searched in all shards. Fails only if a shard does not answer. `memory_budget` has a capacity
// of kMaxListedFragmentCount.
//
// A fragment is durable before it is referenced, and is never referenced again once it is garbage.
// So one that is referenced both before and after it was found absent is really missing.
Task<Status> check_node_inventory(Context context, NodeId node, NodeReferences references,
                                  CheckOptions options, Semaphore& memory_budget,
                                  CheckReport& report, InventoryDefects& defects);

}  // namespace caldera::management
