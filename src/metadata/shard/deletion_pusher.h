#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "metadata/recovery/history_guard.h"
#include "metadata/shard/shard_options.h"
#include "metadata/shard/shard_state.h"
#include "protocol/cluster_client.h"
#include "runtime/semaphore.h"

namespace caldera {

// Tells storage nodes to delete unreferenced fragments, once they are garbage. It only saves time:
// the sweep of a node finds whatever a full queue, a failed call or a leader change loses.
class DeletionPusher {
 public:
  DeletionPusher(const ShardState& state, ClusterClient& cluster, HistoryGuard& guard,
                 const ShardOptions& options);

  // Does not read the state, so it may be called while a command is applied.
  void add_fragment(NodeId node, const FragmentId& fragment);

 private:
  struct Candidate {
    NodeId node;
    uint32_t index = 0;
  };

  Task<> run_dispatch_loop();
  // Makes one step from `start` on, and returns the start of the next. Appends the nodes whose
  // queue it created to `idle_nodes`.
  std::optional<ObjectId> queue_garbage_objects(ObjectId start, std::vector<NodeId>& idle_nodes);
  Task<> send_deletions(NodeId node);
  Task<> pace_new_connection(NodeId node);

  const ShardState& state_;
  ClusterClient& cluster_;
  HistoryGuard& guard_;
  const ShardOptions& options_;
  // Objects that wait for their session's watermark to pass them.
  std::map<ObjectId, std::vector<Candidate>> candidates_;
  // Garbage. A node has an entry until its send_deletions() ends.
  std::map<NodeId, std::deque<FragmentId>> queues_;
  size_t fragment_count_ = 0;  // In `candidates_` and `queues_`.
  WaitQueue candidate_added_;
  Semaphore connection_slot_{1};
  TaskScope tasks_;
};

}  // namespace caldera
