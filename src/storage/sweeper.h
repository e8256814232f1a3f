#pragma once

#include <deque>
#include <vector>

#include "protocol/cluster_client.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Finds orphans and missed deletions by asking the shards about the node's fragments. It deletes
// only what a shard calls garbage: an error means "keep".
class Sweeper {
 public:
  Sweeper(FragmentStore& store, ClusterClient& cluster, SweepOptions options);

  // Asks about `id` after a delay, unless it has been deleted by then.
  void track_new_fragment(const FragmentId& id);

 private:
  struct NewFragment {
    FragmentId id;
    Instant due_time;
  };

  struct Totals {
    size_t request_count = 0;
    size_t deleted_count = 0;
  };

  // Shards that failed, and until when they are skipped.
  using ShardBackoff = HashMap<ShardId, Instant>;

  Task<> sweep_new_fragments();
  Task<> sweep_inventory();
  Task<Totals> sweep_once(bool is_rate_limited);
  Task<Totals> sweep_fragments(std::vector<FragmentId> fragments);

  // Returns the count of deleted fragments.
  Task<size_t> sweep_shard(ShardId shard, std::vector<FragmentId> fragments);

  FragmentStore& store_;
  ClusterClient& cluster_;
  SweepOptions options_;
  std::deque<NewFragment> new_fragments_;
  WaitQueue fragment_created_;
  ShardBackoff backoff_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
