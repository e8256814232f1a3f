#pragma once

#include <limits>
#include <vector>

#include "chunk/failure_domain_map.h"
#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_state.h"
#include "protocol/cluster_client.h"

namespace caldera {

// Chooses the held maps that their gateways should destage at once.
class DestageAdvisor {
 public:
  DestageAdvisor(const ShardState& state, const ClusterClient& cluster, const ShardOptions& options)
      : state_(state), cluster_(cluster), options_(options) {}

  // Samples the states of the nodes and the total length of the tails.
  void refresh_conditions();

  // Returns the leases of `session` whose maps have a degraded segment, an exposed one that can be
  // spread, or one of the longest tails of a shard that is over its budget.
  std::vector<LeaseId> list_leases_to_destage(SessionId session) const;

 private:
  static constexpr size_t kNoTailLimit = std::numeric_limits<size_t>::max();

  void refresh_unusable_nodes();
  size_t compute_tail_limit() const;
  bool needs_destage(const Segment& segment) const;

  const ShardState& state_;
  const ClusterClient& cluster_;
  const ShardOptions& options_;
  FailureDomainMap domains_;
  std::optional<uint64_t> storage_change_count_;  // Of the view in `domains_`.
  HashMap<NodeId, Instant> down_times_;
  HashSet<NodeId> unusable_nodes_;    // Only nodes with referenced fragments.
  size_t tail_limit_ = kNoTailLimit;  // A tail of at least this length is destaged.
};

}  // namespace caldera
