#pragma once

#include <map>
#include <vector>

#include "gateway/pending_write.h"
#include "gateway/shard_session.h"

namespace caldera {

// The commit point of a write: sends the map entries of stored writes to their shards, one request
// for all volumes of a shard, and applies the outcomes to the volumes' views in version order.
class Committer {
 public:
  // Finishes each write with kApplied, or with kNotApplied or kUnknown after ending its hold.
  void submit(StoredWrites stored);

 private:
  // The commits of one session.
  struct Queue {
    std::shared_ptr<ShardSession> session;
    std::vector<StoredWrites> waiting;
    uint64_t sent_count = 0;
    uint64_t resolved_count = 0;
    WaitQueue commit_resolved;
  };

  void send_waiting_commits();
  Task<> run_commit(Queue& queue, std::vector<StoredWrites> items);

  std::map<std::pair<ShardId, SessionId>, Queue> queues_;
  Callback send_callback_{[this] { send_waiting_commits(); }};
  TaskScope commits_;
};

}  // namespace caldera
