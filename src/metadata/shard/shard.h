#pragma once

#include <optional>

#include "metadata/shard/commit_delays.h"
#include "metadata/shard/gateway_links.h"
#include "metadata/shard/shard_leader.h"
#include "metadata/shard/shard_view.h"
#include "protocol/holder.pb.h"
#include "rpc/responder.h"
#include "runtime/semaphore.h"

namespace caldera {

// One replica of a shard, with the requests that are more than one command or one query.
class Shard final : public ShardView {
 public:
  // `cluster` and `options` must outlive this object.
  Shard(ShardId id, ClusterClient& cluster, const ShardOptions& options);

  // Must succeed before any other method is called.
  Status start_replica(raft::Host& host, std::vector<Address> members);

  ShardReplica& get_replica() { return replica_; }
  GatewayLinks& get_gateway_links() { return gateway_links_; }

  const ShardState& get_state() const override { return replica_.get_state(); }
  uint64_t get_leader_term() const override;
  std::vector<MapId> take_changed_maps() override;
  std::optional<MeasurementScopes> take_measurement_scopes() override;

  // Fails unless this replica leads, and, if `needs_current_history`, is not rolled back.
  Status check_serving(bool needs_current_history);

  // Fails unless this replica serves, and its state has session `id` without a revoked lease.
  Status check_leases_unrevoked(SessionId id);

  // As HistoryGuard::wait_until_change_witnessed(). Its errors leave the outcome unknown.
  Task<Status> wait_until_change_witnessed(WitnessRequirement requirement);
  bool is_change_witnessed(uint64_t position);

  Result<proto::HistoryStatus> get_history_status();
  Task<Result<proto::RenewSessionResponse>> renew_session(proto::RenewSessionRequest request);
  Task<Result<proto::OpenAttachmentResponse>> open_attachment(proto::OpenAttachmentRequest request);
  Task<Result<proto::CheckHolderResponse>> check_holder(proto::HolderRequest request);
  Task<Result<proto::Empty>> replace_holder(proto::HolderRequest request);
  Task<Result<proto::LoadRangeResponse>> load_range(proto::LoadRangeRequest request);
  void commit_entries(const CommitView& commit, rpc::Responder responder);
  Task<Result<proto::BatchResponse>> prepare_snapshots(proto::PrepareSnapshotsRequest request);
  Task<Result<proto::BatchResponse>> confirm_snapshots(proto::ConfirmSnapshotsRequest request);
  Task<Result<proto::DestageResponse>> destage_tail(proto::DestageRequest request);
  Task<Result<proto::Empty>> retain_sources(proto::ChunkSources request);
  Task<Result<proto::FindSourcesResponse>> find_sources(proto::FindSourcesRequest request);
  Task<Result<proto::ChunkList>> find_chunks_without_sources(proto::ChunkList request);
  Task<Result<proto::FindGarbageResponse>> find_garbage(proto::FindGarbageRequest request);
  FragmentAdmission& get_admission() { return get_leader().value()->get_admission(); }
  Task<Result<proto::ReportMissingResponse>> report_missing(proto::ReportMissingRequest request);
  Task<Result<proto::ListReferencesResponse>> list_references(proto::ListReferencesRequest request);
  Task<Result<proto::BatchResponse>> create_volumes(proto::CreateVolumesRequest request);
  Task<Result<proto::BatchResponse>> resize_volumes(proto::ResizeVolumesRequest request);
  Task<Result<proto::Empty>> activate_format(proto::ActivateFormatRequest request);
  Task<Result<proto::AttachResponse>> attach_targets(proto::AttachRequest request);
  Task<Result<proto::BatchResponse>> detach_targets(proto::TargetsRequest request);
  Task<Result<proto::BatchResponse>> hand_over(proto::ClientRequest request);
  Task<Result<proto::BatchResponse>> revoke_client(proto::ClientRequest request);
  Task<Result<proto::ShardStatistics>> get_statistics(proto::GetShardStatisticsRequest request);
  Task<Result<proto::ListHiddenVersionsResponse>> list_hidden_versions(
      proto::ListHiddenVersionsRequest request);

  // shard_moves.cc
  Task<Result<proto::BatchResponse>> export_volumes(proto::shard_log::ExportVolumesRequest request);
  Task<Result<proto::Empty>> import_volumes(proto::shard_log::ImportVolumesRequest request);
  Task<Result<proto::Empty>> fence_moves(proto::shard_log::FenceMovesRequest request);
  // Returns the answer to a request for `volumes` that has failed with kVolumeMoved.
  Task<Error> redirect_request(std::vector<VolumeId> volumes);

 private:
  // Fails with kNotLeader. The result is valid until the next suspension.
  Result<ShardLeader*> get_leader();

  // Both halt the shard, and fail, if it lacks a change that `gateway` has seen.
  Task<Status> halt_if_lost(std::function<bool()> is_lost, std::string gateway);
  Task<Status> verify_known_version(proto::KnownVersion known, std::string gateway);

  // Fails with kConflict if another member of the sender's group is to serve the attachment.
  // Otherwise it sets the fields of `request` that permit a takeover.
  Task<Status> route_open(proto::OpenAttachmentRequest& request);
  Status check_last_epoch(const proto::OpenAttachmentRequest& request) const;

  Task<Result<proto::RenewSessionResponse>> run_renewal(const proto::RenewSessionRequest& request);

  // Fails unless the history is current, and includes the last commit of the session.
  Task<Status> admit_renewal(const proto::RenewSessionRequest& request);

  // Answers a request with `is_confirmation`.
  Task<Result<proto::RenewSessionResponse>> list_revocations(SessionId id);

  // Confirms leadership after the arrival of `request`, and logs its watermark if that advanced.
  Task<Status> confirm_renewal(const proto::RenewSessionRequest& request);
  Result<proto::RenewSessionResponse> grant_lease(const proto::RenewSessionRequest& request,
                                                  Instant arrival_time);

  // Resumes when no revoked lease can serve reads of `target`. Fails with kUnavailable if this
  // replica stops leading first.
  Task<Status> wait_until_drained(AttachmentTarget target);
  template <typename Request>
  Task<Result<proto::BatchResponse>> propose_and_drain(
      commands::Command<Request, proto::BatchResponse> command, Request request);

  Task<> commit_after_delay(Buffer request, rpc::Responder responder);
  void propose_commit(const CommitView& commit, rpc::Responder responder);
  Task<> answer_commit(std::string result, Instant start_time, rpc::Responder responder);

  // Waits for the witnesses of the commits to `map`. Its errors leave the outcome unknown.
  Task<Status> wait_until_map_witnessed(MapId map);

  // Resumes when their destinations have imported `volumes`. Fails as wait_until_drained() does.
  Task<Status> wait_until_exported(std::vector<VolumeId> volumes);

  Task<> follow_leadership();

  ClusterClient& cluster_;
  const ShardOptions& options_;
  ShardReplica replica_;
  WaitQueue leases_changed_;  // Also notified when leadership changes.
  FailureDomainMap domains_;
  CommitDelays commit_delays_;
  GatewayLinks gateway_links_;
  Semaphore reference_scans_{1};
  Semaphore resizes_{1};
  std::optional<ShardLeader> leader_;
  TaskScope tasks_;
};

}  // namespace caldera
