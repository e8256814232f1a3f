#pragma once

#include <map>

#include "storage/reconciler.h"
#include "storage/scrubber.h"
#include "storage/sweeper.h"

namespace caldera::storage {

// The background work of a registered node: sweeping, reconciliation and scrubbing.
class Maintenance {
 public:
  // `may_lack_fragments` must be true unless the node has never acknowledged a write.
  Maintenance(FragmentStore& store, ClusterClient& cluster, const StorageOptions& options,
              Incarnation incarnation, bool may_lack_fragments);
  ~Maintenance();

  // Starts to reconcile with the shards that are new or recovered in the cluster's view.
  void track_shards();

  // Likewise, with a view that is newer than the registration. An earlier one may come from old
  // metadata disks, and lack shards.
  Task<> track_existing_shards();

  // Whether the view is that of a cluster that has formed on blank metadata disks.
  bool has_foreign_view() const;

  // Whether the view is foreign, or has lacked the shard of a new fragment since the last call.
  bool take_view_request();

  // Whether every shard knows which of its fragments the node has found missing or damaged.
  bool is_reconciled() const;

  // Whether this holds for any Reconciler.
  bool may_be_old_copy() const;
  bool has_lacked_fragments() const;

  // Tracks the shards until is_reconciled() holds, or until `deadline`.
  Task<> wait_until_reconciled(Instant deadline);

 private:
  FragmentStore& store_;
  ClusterClient& cluster_;
  ReconcileOptions reconcile_options_;
  Incarnation incarnation_;
  Scrubber scrubber_;
  Sweeper sweeper_;
  // Whether a shard without a Reconciler may reference a fragment that the node has lost.
  bool may_lack_fragments_;
  bool may_overlook_shards_;  // Until track_existing_shards() has finished.
  bool has_fragment_of_untracked_shard_ = false;
  bool has_untracked_damage_ = false;
  Semaphore pass_slot_{1};
  std::map<ShardId, Reconciler> reconcilers_;
};

}  // namespace caldera::storage
