#pragma once

#include <map>
#include <vector>

#include "gateway/block_write.h"
#include "gateway/destager.h"
#include "protocol/commit_message.h"

namespace caldera {

// The commit point of a write. It sends the map entries of durable writes to their shards, with one
// request for all volumes of a session, adds them to the volumes' tails, and finishes the writes.
class Committer {
 public:
  Committer(ClusterClient& cluster, Destager& destager) : cluster_(cluster), destager_(destager) {}

  // The groups of one loop iteration share a request.
  void submit(WriteGroup&& group);

  Duration get_last_latency() const { return last_latency_; }

 private:
  // The commits of one session, which are resolved in the order in which they were sent.
  struct Queue {
    std::vector<WriteGroup> waiting;
    uint64_t sent_count = 0;
    uint64_t resolved_count = 0;
    uint64_t barrier_count = 0;  // No commit starts until this many are resolved.
    WaitQueue commit_resolved;
  };

  void send_waiting_commits();
  Task<> run_commit(Queue& queue, std::vector<WriteGroup> groups);
  void finish_group(WriteGroup& group, const Result<MapCommitResult>& result, bool may_be_applied);

  ClusterClient& cluster_;
  Destager& destager_;
  std::map<std::pair<ShardId, SessionId>, Queue> queues_;
  Duration last_latency_{};  // Of a commit.
  Callback send_callback_{[this] { send_waiting_commits(); }};
  TaskScope commits_;
};

}  // namespace caldera
