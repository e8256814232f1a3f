#pragma once

#include <map>

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Decides on the leader when a move between shards may begin. No safety depends on its state.
class MoveGate {
 public:
  explicit MoveGate(const ClusterContext& context) : context_(context) {}

  // Proposes `command`, which begins a move. Fails with kBusy while moves are held, or while a
  // shard of the move does not serve: an exported volume would wait for it.
  Task<Status> begin_move(proto::ClusterCommand command);

  Task<Result<proto::LastMove>> get_last_move(proto::GetLastMoveRequest request);

 private:
  Task<Status> check_shard_serving(ShardId shard);

  const ClusterContext& context_;
  std::map<uint64_t, Instant> hold_expiries_;
  size_t proposal_count_ = 0;  // In flight.
};

}  // namespace caldera
