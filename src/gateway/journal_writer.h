#pragma once

#include <list>

#include "chunk/hedging.h"
#include "chunk/object_io.h"
#include "gateway/committer.h"
#include "gateway/journal_batch.h"
#include "gateway/options.h"
#include "gateway/write_queue.h"

namespace caldera {

// Appends the small writes of all of a gateway's volumes to their segments, with one message for
// each node and batch, and passes them to the Committer once 11 of 11 nodes have them.
//
// If a node fails or is late, the batch is written again, to fresh segments on other nodes. The
// first complete attempt is committed, and the others are garbage.
class JournalWriter {
 public:
  // `executor` belongs to the calling thread.
  JournalWriter(ObjectIo& io, Committer& committer, const Executor& executor,
                JournalOptions options);

  // Thread-safe.
  void submit(std::span<PendingWrite* const> writes) { queue_.add_writes(writes); }

 private:
  // One transmission of a batch to 11 nodes.
  struct Attempt {
    std::shared_ptr<const Placement> placement;
    std::vector<StoredWrites> groups;
    Instant start_time;
    FragmentMask durable_fragments = 0;
    bool has_failed = false;
  };

  void start_batches();
  Task<> run_batch(std::vector<PendingWrite*> writes);
  Task<Result<std::vector<StoredWrites>>> store_batch(JournalBatch& batch);
  Status start_attempt(JournalBatch& batch, std::list<Attempt>& attempts, TaskScope& appends);
  Task<> append_cells(Attempt& attempt, uint32_t index, proto::AppendRequest request, Buffer cells);
  bool try_hedge(const Attempt& attempt);

  bool is_healthy_placement(const Placement& placement) const;
  void review_spread();
  Status update_placement();
  void set_placement(const Placement& placement);
  Duration get_hedge_delay() const;
  Duration get_forced_hedge_delay() const;

  ObjectIo& io_;
  Committer& committer_;
  JournalOptions options_;
  WriteQueue queue_;
  Instant next_batch_time_;

  std::shared_ptr<const Placement> placement_;  // Of all open segments.
  int64_t placement_budget_bytes_ = 0;          // What each node may still get from it.
  Instant placement_review_time_;
  uint64_t reviewed_view_count_ = 0;
  std::vector<NodeId> failed_nodes_;  // Those whose append failed since `placement_` was updated.

  Duration mean_latency_ = 1ms;           // Until 8 fragments are durable.
  Duration mean_complete_latency_ = 1ms;  // Until all are.
  HedgeBudget hedge_budget_;

  Callback start_callback_{[this] { start_batches(); }};
  TaskScope batches_;
};

}  // namespace caldera
