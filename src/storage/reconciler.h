#pragma once

#include <vector>

#include "protocol/cluster_client.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Tells one shard which of its referenced fragments the node lacks, so that they are repaired.
class Reconciler {
 public:
  // Compares the shard's references with the inventory at once, and then as `options` says.
  Reconciler(const FragmentStore& store, ClusterClient& cluster, ShardId shard,
             ReconcileOptions options);

  // Reports a fragment that the node has dropped.
  void report_damage(const FragmentId& id);

 private:
  Task<> run_passes();
  Task<> run_reports();
  Task<Result<size_t>> compare_references();  // Returns the number of pages.
  Task<Status> report_missing(const std::vector<FragmentId>& fragments);
  void request_pass(Instant time);

  const FragmentStore& store_;
  ClusterClient& cluster_;
  ShardId shard_;
  ReconcileOptions options_;
  // Doubles after each pass. A commit that was in flight when a fragment was lost can arrive after
  // any delay, and is then found within about twice that delay.
  Duration interval_ = options_.second_pass_delay;
  Instant next_pass_time_;
  WaitQueue pass_requested_;
  std::vector<FragmentId> damaged_fragments_;
  WaitQueue damage_found_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
