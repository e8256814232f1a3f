// Decides whether the cluster has the space for moves between shards. A move may begin while the
// copies of all moves fit twice below the live limit, because a flattening also retains what a
// guest overwrites meanwhile. The copies start once they no longer fit four times, so that other
// writes do not take their space. See journal/bugs/unreserved-move.md.
#pragma once

#include <set>

#include "metadata/shard/move_space.pb.h"
#include "protocol/cluster_client.h"

namespace caldera {

class ClusterMoveSpace {
 public:
  // Sums the responses of all shards. The data of those that do not answer counts as reserved.
  static Task<ClusterMoveSpace> load(ClusterClient& cluster,
                                     proto::GetMoveSpaceRequest request = {});

  // These fail with kNoSpace, or with kBusy if a later answer or measurement may admit the step.
  Status check_move() const;            // Of `moving_volumes`.
  Status check_removal() const;         // Of `removed_shards`, as a whole.
  Status check_removal_copies() const;  // Of what other shards inherit from `removed_shards` now.

  // Returns the blocks that the copies of moves may take now, or 0 while they can wait.
  uint64_t get_urgent_copy_budget() const;

 private:
  std::string describe_silent_shards() const;
  bool can_store(uint64_t added_bytes) const;
  Status check_fit(uint64_t required_bytes, std::string_view subject) const;
  Status check_removal_fit(uint64_t required_bytes) const;

  proto::MoveSpace sum_;
  std::set<ShardId> silent_shards_;
  std::set<ShardId> outdated_shards_;  // The silent ones whose leader runs an earlier release.
  bool has_silent_removed_shard_ = false;
  uint64_t remaining_reserved_bytes_ = 0;  // In the shards that are not removed.
  uint64_t capacity_bytes_ = 0;            // Raw, as is the next.
  uint64_t live_limit_ = 0;
};

}  // namespace caldera
