#pragma once

#include <map>
#include <vector>

#include "gateway/stored_writes.h"

namespace caldera {

// The commit point of a write: sends the map entries of stored writes to their shards, one request
// for all volumes of a session. The requests of one loop iteration share a Raft round.
class Committer {
 public:
  explicit Committer(ClusterClient& cluster) : cluster_(cluster) {}

  // Each lease's writes reach finish_commit() in version order.
  void submit(StoredWrites stored);

 private:
  // The commits of one session.
  struct Queue {
    std::vector<StoredWrites> waiting;
    uint64_t sent_count = 0;
    uint64_t resolved_count = 0;
    WaitQueue commit_resolved;
  };

  void send_waiting_commits();
  Task<> run_commit(Queue& queue, std::vector<StoredWrites> items);

  ClusterClient& cluster_;
  std::map<std::pair<ShardId, SessionId>, Queue> queues_;
  Callback send_callback_{[this] { send_waiting_commits(); }};
  TaskScope commits_;
};

}  // namespace caldera
