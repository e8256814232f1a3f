#pragma once

#include <map>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"

namespace caldera {

// A version is hidden if only child maps retain it: those of clones or of a rollback, after the
// snapshot was deleted. A leader flattens each of its maps whose copy would be smaller than its
// share of what the hidden parent occupies, or that no longer shows the lost blocks of such a
// parent. See journal/hidden-versions.md. While space is short, a moved map is also flattened if
// that saves nothing yet: see move_space.h.
class HiddenVersionReclaimer {
 public:
  HiddenVersionReclaimer(ShardReplica& replica, ClusterClient& cluster,
                         const ShardOptions& options);

  const proto::ListHiddenVersionsResponse& get_hidden_versions() const { return hidden_versions_; }

  // See ShardView.
  std::optional<MeasurementScopes> take_measurement_scopes() {
    return std::exchange(scopes_, std::nullopt);
  }

 private:
  using HiddenVersion = proto::ListHiddenVersionsResponse::Item;

  struct Selection {
    proto::FlattenMapsRequest request;
    uint64_t block_count = 0;
  };

  Task<> run_loop();
  Task<std::vector<proto::ListHiddenVersionsResponse>> query_shards(std::set<ShardId> shards);
  Task<> update_urgent_budget();
  Task<> start_flattenings();
  uint64_t count_claimed_blocks() const;
  void add_parents(const proto::ListHiddenVersionsResponse& versions);
  const HiddenVersion& get_hidden_parent(const MapState& map) const;
  uint64_t get_parent_share(const MapState& map) const;
  bool has_lost_parent(const MapState& map) const;
  bool may_flatten(const MapState& map) const;
  std::optional<MapReference> find_base(const MapState& map) const;
  uint64_t get_prefix_share(const MapState& map, const VersionUsage* next_version) const;
  void find_hidden_versions();
  void add_hidden_versions(const MapState& map, const std::map<Version, uint32_t>& child_counts,
                           const std::set<Version>& moved_versions);
  bool is_reserved_copy(const MapState& map, uint64_t copied_count) const;
  bool should_flatten(const MapState& map, uint64_t copied_count, uint64_t budget) const;
  Selection select_maps(uint64_t max_block_count) const;

  ShardReplica& replica_;
  const ShardState& state_;
  ClusterClient& cluster_;
  const ShardOptions& options_;
  proto::ListHiddenVersionsResponse hidden_versions_;  // Of this shard.
  std::map<MapReference, HiddenVersion> parents_;      // Also of other shards.
  std::optional<MeasurementScopes> scopes_;
  uint64_t urgent_budget_ = 0;  // See ClusterMoveSpace::get_urgent_copy_budget().
  Instant next_space_query_time_;
  TaskScope tasks_;
};

}  // namespace caldera
