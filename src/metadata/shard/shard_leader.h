#pragma once

#include "metadata/shard/deletion_pusher.h"
#include "metadata/shard/destage_advisor.h"
#include "metadata/shard/fragment_admission.h"
#include "metadata/shard/hidden_version_reclaimer.h"
#include "metadata/shard/lease_tracker.h"
#include "metadata/shard/range_pager.h"
#include "metadata/shard/source_retainer.h"
#include "metadata/shard/volume_exporter.h"

namespace caldera {

// The volatile state and the background work of a replica during one term as leader.
class ShardLeader final : private ShardObserver {
 public:
  // Notifies `leases_changed` whenever an attachment lease is revoked, released or expired, and
  // whenever the pending exports change.
  ShardLeader(ShardReplica& replica, ClusterClient& cluster, const ShardOptions& options,
              WaitQueue& leases_changed);
  ~ShardLeader() override;

  uint64_t get_term() const { return term_; }
  HistoryGuard& get_history_guard() { return history_guard_; }
  FragmentAdmission& get_admission() { return admission_; }
  RangePager& get_range_pager() { return range_pager_; }
  LeaseTracker& get_leases() { return leases_; }
  SourceRetainer& get_sources() { return sources_; }
  const DestageAdvisor& get_destage_advisor() const { return destage_advisor_; }
  HiddenVersionReclaimer& get_reclaimer() { return reclaimer_; }

  // See ShardView.
  std::vector<MapId> take_changed_maps();

 private:
  void record_map_change(MapId map) override;
  void record_unreferenced_fragment(NodeId node, const FragmentId& fragment) override;
  void record_revocation(SessionId session, LeaseId lease) override;
  void record_lease_end() override;
  void record_export_change() override { leases_changed_.notify_all(); }

  Task<> follow_format_version();
  Task<> log_witnessed_positions();
  Task<> run_advisor_loop();
  Task<> run_drop_loop();
  Task<> run_pager_loop();
  Task<> run_unpin_loop();
  Task<> release_pins(ShardId parent_shard, proto::UnpinSnapshotsRequest request);

  ShardReplica& replica_;
  ClusterClient& cluster_;
  const ShardOptions& options_;
  WaitQueue& leases_changed_;
  uint64_t term_;
  HashSet<MapId> changed_maps_;
  HistoryGuard history_guard_;
  LeaseTracker leases_;
  DeletionPusher deletions_;
  DestageAdvisor destage_advisor_;
  HiddenVersionReclaimer reclaimer_;
  SourceRetainer sources_{replica_, cluster_, options_};
  FragmentAdmission admission_{replica_, cluster_, term_};
  RangePager range_pager_;
  VolumeExporter exporter_{replica_, cluster_, history_guard_, leases_changed_};
  TaskScope tasks_;
};

}  // namespace caldera
