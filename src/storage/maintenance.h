#pragma once

#include <map>

#include "storage/reconciler.h"
#include "storage/sweeper.h"

namespace caldera::storage {

// The background work of a registered node: sweeping, reconciliation and scrubbing.
class Maintenance {
 public:
  Maintenance(FragmentStore& store, ClusterClient& cluster, const StorageOptions& options);
  ~Maintenance();

  // Starts to reconcile with the shards that are new in the cluster's view.
  void track_shards();

 private:
  Task<> run_scrub();

  FragmentStore& store_;
  ClusterClient& cluster_;
  ReconcileOptions reconcile_options_;
  ScrubOptions scrub_options_;
  Sweeper sweeper_;
  std::map<ShardId, Reconciler> reconcilers_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
