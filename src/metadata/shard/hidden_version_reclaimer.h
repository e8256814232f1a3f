#pragma once

#include <map>

#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"

namespace caldera {

// A version is hidden if only child maps retain it: those of clones or of a rollback, after the
// snapshot was deleted. A leader flattens each of its maps whose copy would be smaller than its
// share of what the hidden parent occupies. See journal/hidden-versions.md.
class HiddenVersionReclaimer {
 public:
  HiddenVersionReclaimer(ShardReplica& replica, ClusterClient& cluster,
                         const ShardOptions& options);

  const proto::ListHiddenVersionsResponse& get_hidden_versions() const { return hidden_versions_; }

 private:
  Task<> run_loop();
  Task<> load_shares(ShardId shard);
  void add_shares(const proto::ListHiddenVersionsResponse& versions);
  uint64_t get_parent_share(const MapState& map) const;
  proto::ListHiddenVersionsResponse find_hidden_versions() const;
  void add_hidden_versions(const MapState& map, const std::map<Version, uint32_t>& child_counts,
                           proto::ListHiddenVersionsResponse& result) const;
  proto::FlattenMapsRequest select_maps() const;

  ShardReplica& replica_;
  const ShardState& state_;
  ClusterClient& cluster_;
  const ShardOptions& options_;
  proto::ListHiddenVersionsResponse hidden_versions_;  // Of this shard.
  std::map<MapReference, uint64_t> shares_;  // In blocks for each child, also from other shards.
  TaskScope tasks_;
};

}  // namespace caldera
