#pragma once

#include <set>

#include "metadata/recovery/history_guard.h"
#include "metadata/shard/shard_replica.h"
#include "protocol/cluster_client.h"
#include "runtime/task_scope.h"

namespace caldera {

// Sends the exported volumes of a shard to their destinations, so that a paused volume does not
// depend on the cluster group. It lives for one term as leader.
class VolumeExporter {
 public:
  // `state_changed` must be notified when a revoked lease ends or the pending exports change.
  VolumeExporter(ShardReplica& replica, ClusterClient& cluster, HistoryGuard& guard,
                 WaitQueue& state_changed);

 private:
  Task<> run_loop();
  Task<> serve_destination(ShardId destination);
  Task<Status> send_volumes(ShardId destination, proto::shard_log::ImportVolumesRequest request);

  proto::shard_log::ImportVolumesRequest make_import_request(ShardId destination) const;

  ShardReplica& replica_;
  const ShardState& state_;
  ClusterClient& cluster_;
  HistoryGuard& guard_;
  WaitQueue& state_changed_;
  std::set<ShardId> served_destinations_;
  TaskScope tasks_;
};

}  // namespace caldera
