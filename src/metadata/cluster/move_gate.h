#pragma once

#include <map>

#include "metadata/cluster/cluster_context.h"
#include "runtime/semaphore.h"

namespace caldera {

// Decides on the leader when a move between shards, or the removal of a shard, may begin. A new
// leader needs none of its state.
class MoveGate {
 public:
  explicit MoveGate(const ClusterContext& context) : context_(context) {}

  // Proposes `command`, which begins a move. Fails with kBusy while moves are held, or while a
  // shard of the move does not serve: an exported volume would wait for it. Also fails as
  // ClusterMoveSpace::check_move() does.
  Task<Status> begin_move(proto::ClusterCommand command);

  // Proposes `request`, unless ClusterMoveSpace::check_removal() fails.
  Task<Result<proto::Empty>> remove_shard(proto::RemoveShardRequest request);

  Task<Result<proto::LastMove>> get_last_move(proto::GetLastMoveRequest request);

 private:
  Task<Status> check_move_space(const proto::ChangeVolumesRequest& request);

  const ClusterContext& context_;
  Semaphore space_mutex_{1};  // Held from a check of the space until its proposal has ended.
  std::map<uint64_t, Instant> hold_expiries_;
  size_t proposal_count_ = 0;  // In flight.
};

}  // namespace caldera
