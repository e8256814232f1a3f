#pragma once

#include <optional>

#include "metadata/cluster/backup_coordinator.h"
#include "metadata/cluster/cluster_context.h"
#include "metadata/cluster/cluster_history.h"
#include "metadata/cluster/membership_monitor.h"
#include "metadata/cluster/move_gate.h"
#include "metadata/recovery/heartbeat_senders.h"
#include "protocol/trash.pb.h"
#include "rpc/server.h"

namespace caldera {

// Answers the requests of the cluster group, and runs its leader's background work.
class ClusterService {
 public:
  // Registers the handlers with `server`, which must not dispatch requests after this object is
  // destroyed. `initial_shard_count` is used if this replica bootstraps the cluster.
  ClusterService(ClusterContext context, rpc::Server& server, uint32_t initial_shard_count);

  // Fails with kNotLeader.
  Result<proto::HistoryStatus> get_history_status();

  // See ClusterHistory. Fails with kNotLeader.
  Status request_formation() {
    return history_ ? history_->request_formation()
                    : std::unexpected(context_.group.make_not_leader_error());
  }

  // See ClusterHistory. Empty unless this replica leads.
  std::set<std::string> list_foreign_clusters() const {
    return history_ ? history_->list_foreign_clusters() : std::set<std::string>();
  }

  HeartbeatSenders& get_heartbeat_senders() { return heartbeat_senders_; }

 private:
  // A ClusterView whose fields are all unknown, so it is copied and serialized as one string.
  using EncodedView = proto::Empty;

  Task<> follow_leadership();
  Task<> lead_term();
  Task<> run_background_work();
  Task<> log_substitutions();
  Task<Status> log_substitution(NodeId node);
  Task<Status> bootstrap_cluster();

  // Returns the monitor of this term, up to date with the applied state, or kNotLeader. The pointer
  // is valid until the next suspension.
  Result<MembershipMonitor*> get_monitor();

  // As get_monitor(), once the state includes everything that was committed before the call.
  Task<Result<MembershipMonitor*>> confirm_leadership();

  // Runs `handler`, unless `method` must wait until the history is known to be current.
  template <typename Response>
  Task<Result<Response>> guard_request(uint16_t method, Task<Result<Response>> handler);

  Task<Result<proto::Empty>> propose_command(proto::ClusterCommand command);

  Task<Result<EncodedView>> get_cluster_view(proto::GetClusterViewRequest request);
  Task<Result<proto::RegisterStorageNodeResponse>> register_storage_node(
      proto::RegisterStorageNodeRequest request);
  Task<Result<proto::Empty>> record_storage_heartbeat(proto::StorageHeartbeatRequest request);
  Task<Result<rpc::Reply<proto::ServiceHeartbeatResponse>>> record_service_heartbeat(
      proto::ServiceHeartbeatRequest request, Role caller_role);
  Task<Result<proto::Empty>> revoke_credentials(rpc::proto::RevocationList request);
  Task<Result<proto::Membership>> get_membership(proto::GetMembershipRequest request);
  Task<Result<proto::Empty>> activate_format(proto::ActivateFormatRequest request);
  Task<Result<proto::Empty>> set_maintenance(proto::SetMaintenanceRequest request);
  template <bool kIgnoresSources>
  Task<Result<proto::Empty>> remove_nodes(proto::RemoveNodesRequest request);
  Task<Result<proto::RequestIndex>> reserve_request_index(
      proto::ReserveRequestIndexRequest request);
  Task<Result<proto::Empty>> create_api_token(proto::CreateApiTokenRequest request);
  Task<Result<proto::Empty>> revoke_api_token(proto::RevokeApiTokenRequest request);
  Task<Result<proto::ApiTokenList>> list_api_tokens(proto::ListApiTokensRequest request);
  Task<Result<proto::IdempotencyRecord>> record_attempt(proto::RecordAttemptRequest request);
  Task<Result<proto::Empty>> set_schedule(proto::SnapshotSchedule::Settings request);
  Task<Result<proto::ScheduleList>> list_schedules(proto::Empty request);
  Task<Result<proto::PollBackupsResponse>> poll_backups(proto::PollBackupsRequest request);
  Task<Result<proto::BackupActivity>> get_backup_activity(proto::Empty request);
  Result<BackupCoordinator*> get_backup_coordinator();
  Task<Result<proto::VolumeGroupList>> list_volume_groups(proto::FindVolumesRequest request);
  Task<Result<proto::FindTrashNamesResponse>> find_trash_names(
      proto::FindTrashNamesRequest request);
  Task<Result<proto::FindVolumesResponse>> find_volumes(proto::FindVolumesRequest request);
  Task<Result<proto::Empty>> change_volumes(proto::ChangeVolumesRequest request);

  ClusterContext context_;
  uint32_t initial_shard_count_;
  std::optional<MembershipMonitor> monitor_;  // Present while lead_term() serves.
  std::optional<ClusterHistory> history_;     // Likewise.
  std::optional<BackupCoordinator> backups_;  // Present during run_background_work().
  uint64_t monitor_term_ = 0;
  uint64_t synchronized_change_count_ = 0;  // Of the membership that `monitor_` reflects.
  size_t synchronized_node_count_ = 0;      // Of its changed nodes.
  size_t view_reload_count_ = 0;
  std::optional<EncodedView> full_view_;  // A result of fill_view() in this liveness interval.
  uint64_t live_bytes_ = 0;
  uint64_t uncounted_bytes_ = 0;
  HeartbeatSenders heartbeat_senders_;
  MoveGate move_gate_{context_};
  TaskScope tasks_;
};

}  // namespace caldera
