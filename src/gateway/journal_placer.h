#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "chunk/object_io.h"

namespace caldera {

// Chooses the 11 nodes that hold the open segments of all volumes of a thread.
class JournalPlacer {
 public:
  explicit JournalPlacer(ObjectIo& io) : io_(io) {}

  // Returns the placement for a batch of `block_count` blocks. It is the same object for as long as
  // its segments may be appended to. Fails as NodeSelector::choose_placement() does.
  Result<std::shared_ptr<const Placement>> place_batch(uint32_t block_count);

  // The same for a batch that was sent before, or found no placement. It fails if a needed node
  // does not answer a probe.
  Task<Result<std::shared_ptr<const Placement>>> place_retry(uint32_t block_count);

  bool uses_node(NodeId node) const {
    return placement_ && std::ranges::count(*placement_, node) > 0;
  }

  // Records that an append to `node` has failed, which seals the segments of `placement`.
  void record_failure(const Placement& placement, NodeId node);

  // Makes later batches avoid `late_nodes`. Returns false if no placement does, or if
  // `requires_health` is set and it has a suspect node or exceeds the rack limit.
  bool try_avoid_nodes(std::span<const NodeId> late_nodes, bool requires_health);

 private:
  bool is_healthy_placement(const Placement& placement) const;
  void review_after_view_change();
  Status update_placement();
  void set_placement(const Placement& placement);

  ObjectIo& io_;
  std::shared_ptr<const Placement> placement_;
  int64_t placement_budget_bytes_ = 0;  // What each node may still get from `placement_`.
  Instant placement_review_time_;
  uint64_t reviewed_view_count_ = 0;
  std::vector<NodeId> failed_nodes_;  // Those whose append failed since `placement_` was updated.
};

}  // namespace caldera
