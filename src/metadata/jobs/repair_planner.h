#pragma once

#include <optional>
#include <set>

#include "metadata/jobs/cluster_conditions.h"
#include "metadata/jobs/job_options.h"
#include "metadata/shard/table_scan.h"
#include "protocol/job.pb.h"

namespace caldera {

// Finds the chunks to repair or to move off draining nodes, those with the fewest fragments first.
// While the shard references a missing fragment, or an unhealthy node that is not just down for
// maintenance, it sweeps over all chunks in bounded steps. See journal/repair-policy.md.
class RepairPlanner {
 public:
  RepairPlanner(const ShardState& state, const ClusterConditions& cluster,
                const JobOptions& options)
      : state_(state), cluster_(cluster), options_(options) {}

  void advance_sweep();
  bool has_jobs() const { return !queue_.empty() || !claimed_chunks_.empty(); }
  bool is_idle() const { return !sweep_ && !has_jobs(); }

  // The job's chunk stays claimed until release_job(). If `has_writes` and space is critical,
  // chunks that lack at most one fragment are repaired one at a time. Such chunks also wait for the
  // shard's share of `cluster_repair_bytes_per_second`. Beside writes, the fragments of absent
  // nodes also take only a share of the available space each second. Beyond that share, one job
  // runs at a time, except for ninth fragments.
  std::optional<proto::RepairJob> claim_job(bool has_writes);
  void release_job(const proto::RepairJob& job, bool has_failed);

 private:
  struct Diagnosis {
    uint32_t available_fragment_count = 0;
    FragmentMask targets = 0;  // The fragments that can and should be rebuilt now.
    proto::SpaceClass space_class = proto::SPACE_CLASS_REPAIR;
  };

  // Returns the referenced nodes whose fragments may be due for repair.
  HashSet<NodeId> find_unhealthy_nodes() const;
  void enqueue_chunks(const std::vector<Chunk>& chunks);
  void charge_budget(const Chunk& chunk, const Diagnosis& diagnosis);
  Duration get_repair_delay(const ClusterConditions::Node& node, uint32_t unavailable_count) const;
  Diagnosis diagnose_chunk(const Chunk& chunk, bool lacks_space = false) const;
  Diagnosis limit_to_space(const Chunk& chunk, FragmentMask unavailable, FragmentMask targets,
                           bool lacks_space) const;
  FragmentMask limit_to_spare_hosts(const Chunk& chunk, FragmentMask unavailable,
                                    FragmentMask targets, proto::SpaceClass space_class) const;

  const ShardState& state_;
  const ClusterConditions& cluster_;
  const JobOptions& options_;
  std::optional<TableCursor> sweep_;
  Instant next_sweep_time_ = Instant::min();
  std::set<std::pair<uint32_t, ObjectId>> queue_;  // By the number of available fragments.
  HashSet<ObjectId> claimed_chunks_;
  HashMap<ObjectId, Instant> retry_times_;
  uint64_t swept_block_count_ = 0;              // Of the sweep in progress.
  uint64_t stored_block_count_ = 0;             // Of the last complete sweep.
  Instant budget_time_ = Instant::min();        // When the claimed jobs will have been paid for.
  Instant space_budget_time_ = Instant::min();  // The same for their share of the space.
  Instant resume_time_ = Instant::min();        // Limits the rate of failing jobs.
};

}  // namespace caldera
