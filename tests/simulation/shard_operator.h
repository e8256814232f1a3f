#pragma once

#include "simulation/workload_context.h"

namespace caldera::simulation {

// Moves the volumes of all other operators between shards, and removes and reinstates shards. Those
// operators do not know of it, so their requests and operations race with the moves.
class ShardOperator {
 public:
  explicit ShardOperator(WorkloadContext& context) : context_(context) {}

  Task<Status> run_random_operation();

 private:
  Task<Status> move_random_volumes(ShardId destination);

  WorkloadContext& context_;
};

}  // namespace caldera::simulation
