#pragma once

#include <map>
#include <optional>

#include "metadata/jobs/cluster_conditions.h"
#include "metadata/jobs/job_options.h"
#include "metadata/shard/shard_state.h"
#include "protocol/job.pb.h"

namespace caldera {

// Finds the chunks whose retained sources have lost so many fragments that they might not survive
// the return of the original disks. Its jobs copy fragments of such a chunk from substitute disks
// to confirmed ones, as a further source. See "Retained sources" in docs/architecture.md.
class SourceRepairPlanner {
 public:
  SourceRepairPlanner(const ShardState& state, const ClusterConditions& cluster,
                      const JobOptions& options)
      : state_(state), cluster_(cluster), options_(options) {}

  // Examines the next records of the source table, once the previous jobs are all claimed.
  void advance_sweep(const HashMap<NodeId, StorageNode>& nodes);
  bool is_idle() const { return !sweep_ && queue_.empty() && claimed_chunks_.empty(); }

  // The job's chunk stays claimed until release_job().
  std::optional<proto::RepairJob> claim_job();
  void release_job(const proto::RepairJob& job, bool has_failed);

 private:
  const ShardState& state_;
  const ClusterConditions& cluster_;
  const JobOptions& options_;
  std::optional<ObjectId> sweep_;  // The next chunk.
  Instant next_sweep_time_ = Instant::min();
  std::map<ObjectId, FragmentMask> queue_;
  HashSet<ObjectId> claimed_chunks_;
};

}  // namespace caldera
