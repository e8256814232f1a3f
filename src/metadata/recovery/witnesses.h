// The witnesses of a group are the storage nodes that learn each of its positions at once.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/geometry.h"

namespace caldera {

inline constexpr size_t kWitnessCount = kFragmentCount;

// All others must confirm a history. A read needs as many hosts.
inline constexpr size_t kMaxSilentWitnessCount = kParityFragmentCount;

// Any confirmation includes one of this many.
inline constexpr size_t kMinInformedWitnessCount = kMaxSilentWitnessCount + 1;

constexpr size_t get_witness_quorum_size(size_t witness_count) {
  return std::max(witness_count, kMinInformedWitnessCount) - kMaxSilentWitnessCount;
}

// Returns up to kWitnessCount of `nodes`, on distinct hosts. It prefers nodes that are up, and
// otherwise depends only on the identifiers, so an outdated node list yields mostly the same ones.
std::vector<NodeId> select_witnesses(ShardId group, const HashMap<NodeId, StorageNode>& nodes);

// The fixed witnesses are those that select_witnesses() chooses whenever they are up. Their
// substitutes may never have been told a position.
std::vector<NodeId> select_fixed_witnesses(ShardId group,
                                           const HashMap<NodeId, StorageNode>& nodes);

// Returns the fixed witnesses that are not in `confirming_nodes`, or none if enough are.
std::vector<NodeId> list_awaited_witnesses(ShardId group, const HashMap<NodeId, StorageNode>& nodes,
                                           const std::set<NodeId>& confirming_nodes);

}  // namespace caldera
