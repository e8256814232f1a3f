// The steps of a volume operation or of a schedule's run wait only for the running witnesses, so
// that a storage outage keeps no name locked. Their result waits for enough witnesses.
#pragma once

#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/history_methods.h"
#include "runtime/task_scope.h"

namespace caldera {

using UnwitnessedChanges = std::vector<proto::UnwitnessedChange>;

// Has no effect if `position`, the `unwitnessed_position` of a response, is 0.
inline void add_unwitnessed_change(UnwitnessedChanges& changes, ShardId shard, uint64_t position) {
  if (position != 0) {
    proto::UnwitnessedChange& change = changes.emplace_back();
    change.set_shard(shard.value);
    change.set_position(position);
  }
}

inline Task<Status> wait_until_changes_witnessed(ClusterClient& cluster, UnwitnessedChanges changes,
                                                 RetryOptions retry = {}) {
  std::vector<Task<Result<proto::Empty>>> calls;
  calls.reserve(changes.size());
  for (const proto::UnwitnessedChange& change : changes) {
    calls.push_back(
        cluster.call_shard(ShardId(change.shard()), methods::kWaitForWitnesses, change, retry));
  }
  for (const Result<proto::Empty>& response : co_await wait_for_all(std::move(calls))) {
    CO_RETURN_IF_ERROR(response);
  }
  co_return Status();
}

}  // namespace caldera
