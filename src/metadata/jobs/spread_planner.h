#pragma once

#include <deque>
#include <optional>

#include "chunk/failure_domain_map.h"
#include "metadata/jobs/job_options.h"
#include "metadata/shard/table_scan.h"
#include "protocol/job.pb.h"

namespace caldera {

// Returns the job that moves fragment `index` of `chunk` to `destination`.
proto::RepairJob make_move_job(const ShardState& state, const Chunk& chunk, uint32_t index,
                               NodeId destination);

// Moves single fragments of exposed chunks to other hosts and racks. See
// journal/failure-domains.md.
class SpreadPlanner {
 public:
  SpreadPlanner(const ShardState& state, const FailureDomainMap& domains, const JobOptions& options)
      : state_(state), domains_(domains), options_(options) {}

  // Plans more moves, in a bounded step. `domains` must have been updated from `nodes`.
  void advance_sweep(const HashMap<NodeId, StorageNode>& nodes);
  bool has_jobs() const { return !planned_chunks_.empty(); }

  // No other move of the job's chunk is planned until release_job().
  std::optional<proto::RepairJob> claim_job();
  void release_job(const proto::RepairJob& job);

 private:
  void plan_moves(const HashMap<NodeId, StorageNode>& nodes);
  std::optional<proto::RepairJob> plan_move(const Chunk& chunk,
                                            const HashMap<NodeId, StorageNode>& nodes,
                                            std::span<const NodeId> destinations);

  const ShardState& state_;
  const FailureDomainMap& domains_;
  const JobOptions& options_;
  std::optional<TableCursor> sweep_;
  Instant next_sweep_time_ = Instant::min();
  std::deque<ObjectId> exposed_chunks_;  // Found by the sweep, and not yet examined.
  std::deque<proto::RepairJob> unclaimed_jobs_;
  HashSet<ObjectId> planned_chunks_;  // Those with a job, claimed or not.
  size_t destination_cursor_ = 0;
};

}  // namespace caldera
