#pragma once

#include <deque>
#include <optional>

#include "chunk/failure_domain_map.h"
#include "metadata/jobs/job_options.h"
#include "metadata/shard/table_scan.h"
#include "protocol/job.pb.h"

namespace caldera {

// Moves single fragments from nodes that are fuller than the average to emptier ones. It does so
// beyond compute_imbalance_limit(), and more thoroughly among the nodes that take part in an
// operator's rebalance. See journal/maintenance.md and journal/space-policy.md.
class RebalancePlanner {
 public:
  RebalancePlanner(const ShardState& state, const FailureDomainMap& domains,
                   const JobOptions& options)
      : state_(state), domains_(domains), options_(options) {}

  // Adopts the nodes' space, and finds more chunks to examine.
  void record_sample(const HashMap<NodeId, StorageNode>& nodes, size_t shard_count,
                     bool is_cleaning, bool have_nodes_changed);
  bool is_active() const { return is_requested_ || !recent_moves_.empty(); }

  // The job has a destination. Its chunk stays claimed until release_job().
  std::optional<proto::RepairJob> claim_job();
  void release_job(const proto::RepairJob& job);

 private:
  // A node that is active, up, and not in maintenance.
  struct Node {
    int64_t surplus_bytes = 0;  // With the effect of `recent_moves_`.
    int64_t tolerance_bytes = 0;
    int64_t balanced_free_bytes = 0;  // What it would have with a surplus of 0.
    bool is_provisional = false;

    bool is_off_target() const { return std::abs(surplus_bytes) > tolerance_bytes; }
    int64_t get_free_bytes() const { return balanced_free_bytes - surplus_bytes; }
  };

  struct Move {
    NodeId source;
    NodeId destination;
    int64_t size_bytes = 0;  // Times the shard count, because every shard plans the same moves.
    Instant expiry;
  };

  void load_nodes(const HashMap<NodeId, StorageNode>& nodes, bool is_cleaning);
  bool causes_moves(const Node& node) const;
  void apply_move(const Move& move);
  std::optional<proto::RepairJob> plan_move(const Chunk& chunk);
  std::optional<uint32_t> choose_source(const Chunk& chunk, NodeId destination_id);

  const ShardState& state_;
  const FailureDomainMap& domains_;
  const JobOptions& options_;
  size_t shard_count_ = 1;
  size_t refused_move_count_ = 0;  // By the rules for hosts and racks, since the last sample.
  Duration report_delay_{};        // Until the view shows a move.
  bool is_requested_ = false;      // By an operator.
  bool was_cleaning_ = false;
  bool is_balanced_ = false;  // In the last sample, which no recent move has affected.
  HashMap<NodeId, Node> nodes_;
  std::vector<NodeId> emptier_participants_;  // Those below the average that have space.
  size_t destination_cursor_ = 0;
  std::deque<Move> recent_moves_;  // Those that the cluster view may not show yet.
  TableCursor sweep_;
  std::deque<ObjectId> queue_;
  HashSet<ObjectId> claimed_chunks_;
};

}  // namespace caldera
