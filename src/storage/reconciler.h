#pragma once

#include <optional>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/incarnation.h"
#include "runtime/semaphore.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Tells one shard which of its referenced fragments are absent, short or damaged, so that they are
// repaired.
class Reconciler {
 public:
  // Compares the shard's references with the inventory: at once and then at growing intervals if
  // `may_lack_fragments`, and otherwise once in `options.pass_interval`. All Reconcilers of a node
  // share `pass_slot`. Each pass begins after the shard has logged `incarnation`, so it lists every
  // fragment of an earlier incarnation that can still be referenced without a verification.
  Reconciler(const FragmentStore& store, ClusterClient& cluster, ShardId shard,
             ReconcileOptions options, Semaphore& pass_slot, Incarnation incarnation,
             bool may_lack_fragments);

  // Reports a fragment that the node has found damaged.
  void report_damage(const FragmentId& id);
  // Records that the node has deleted a fragment that it had stored.
  void record_deletion(const FragmentId& id);

  // Whether the cluster's view has another generation of the shard, after a recovery.
  bool is_outdated() const;

  // Whether the first pass has finished if it was needed, and the shard knows of all damage.
  bool is_reconciled() const {
    return finished_pass_count_ >= required_pass_count_ && damaged_fragments_.empty() &&
           !is_reporting_;
  }

  // Whether every pass so far has found absent or short fragments.
  bool may_be_old_copy() const { return may_be_old_copy_; }

  // Whether a pass has found absent or short fragments while may_be_old_copy() held.
  bool has_lacked_fragments() const { return has_lacked_fragments_; }

 private:
  // Makes is_reconciled() wait for a pass that starts now or later.
  void require_pass();
  Task<> run_passes();
  Task<> run_reports();
  template <typename T>
  Task<T> run_in_pass_slot(Task<T> step);
  Task<Status> announce_incarnation();
  // Both return the number of pages.
  Task<Result<size_t>> run_pass();
  Task<Result<size_t>> compare_references();
  Task<Status> report_missing(const std::vector<FragmentId>& fragments);
  void request_pass(Instant time);
  Duration draw_interval();

  const FragmentStore& store_;
  ClusterClient& cluster_;
  ShardId shard_;
  ReconcileOptions options_;
  Semaphore& pass_slot_;
  Incarnation incarnation_;
  uint32_t generation_;  // Of the shard. Its earlier leaders may answer until a recovery ends.
  // Doubles after each pass. A commit that was in flight when a fragment was damaged can arrive
  // after any delay, and is then found within about twice that delay.
  Duration interval_;
  Instant next_pass_time_;
  WaitQueue pass_requested_;
  uint64_t started_pass_count_ = 0;
  uint64_t finished_pass_count_ = 0;
  uint64_t required_pass_count_ = 0;
  Instant start_time_ = get_time();
  bool may_be_old_copy_;
  bool has_lacked_fragments_ = false;
  bool is_reporting_ = false;
  std::vector<FragmentId> damaged_fragments_;
  // Since the request for the current page, which may still list them, or possibly before a
  // recovery of the shard. Unset between passes.
  std::optional<HashSet<FragmentId>> deleted_fragments_;
  WaitQueue damage_found_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
