#include "metadata/shard_server.h"

#include <functional>

#include "metadata/recovery/recovery_methods.h"
#include "metadata/recovery/witnesses.h"
#include "metadata/shard/move_methods.h"
#include "metadata/shard/move_space_query.h"
#include "metadata/shard/moved_volumes.h"
#include "metadata/shard/queries.h"
#include "metadata/shard/shard.h"
#include "metadata/shard/usage_queries.h"
#include "protocol/backup_job_methods.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/confirmation_message.h"
#include "protocol/history_methods.h"
#include "protocol/holder_methods.h"
#include "protocol/idempotency_methods.h"
#include "protocol/job_methods.h"
#include "protocol/request_id.h"
#include "protocol/shard_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/sources.h"
#include "protocol/usage_methods.h"
#include "protocol/volume_group_methods.h"
#include "protocol/volume_methods.h"
#include "rpc/server.h"

namespace caldera {
namespace {

// A leader that sleeps until all acknowledgements of a commit have arrived also delays the
// confirmations of reads. So it wakes for each event for this long after one.
constexpr Duration kUncoalescedDuration = 10ms;

// Limits the rate at which a client repeats a change that waits for storage nodes that are down.
constexpr Duration kUnwitnessedChangeDelay = 500ms;

// These neither show nor change a volume, so they work on a history that is rolled back or
// unconfirmed. Shard::find_garbage(), list_references() and renew_session() have their own checks.
constexpr std::array kInspectionMethods{methods::kFindGarbage.id, methods::kGetShardStatistics.id,
                                        methods::kListReferences.id, methods::kRenewSession.id,
                                        methods::kReportMissing.id};

// A rollback of all metadata disks must not undo one of these management changes unnoticed.
constexpr std::array kDataChangeMethods{
    methods::kAttach.id,          methods::kCreateSnapshots.id,  methods::kCreateSnapshotSet.id,
    methods::kFlattenVolumes.id,  methods::kHandOver.id,         methods::kImportVolumes.id,
    methods::kProtectVolumes.id,  methods::kRenameVolumes.id,    methods::kRenumberVolumes.id,
    methods::kResizeVolumes.id,   methods::kResolveSnapshots.id, methods::kRevokeClient.id,
    methods::kRollbackVolumes.id, methods::kSetLabels.id,        methods::kSetVolumeLimits.id,
    methods::kWaitForWitnesses.id};

// The other management changes. They must succeed without storage nodes, so that a request, an
// import or an export that fails in an outage leaves nothing behind.
constexpr std::array kOtherChangeMethods{
    methods::kCloseRequests.id,     methods::kCreateVolumes.id, methods::kDeleteSnapshots.id,
    methods::kDeleteSnapshotSet.id, methods::kDeleteVolumes.id, methods::kDetach.id,
    methods::kMoveAttachments.id};

// Returns std::nullopt unless `method_id` is a management change.
template <typename Request>
std::optional<WitnessRequirement> find_witness_requirement(uint16_t method_id,
                                                           const Request& request) {
  if constexpr (std::same_as<Request, proto::CreateSnapshotsRequest>) {
    if (request.is_temporary()) {
      return WitnessRequirement::kRunning;
    }
  }
  if constexpr (requires { request.defers_witness_wait(); }) {
    if (request.defers_witness_wait()) {
      return WitnessRequirement::kRunning;
    }
  }
  if (std::ranges::count(kDataChangeMethods, method_id) != 0) {
    return WitnessRequirement::kEnough;
  }
  if (std::ranges::count(kOtherChangeMethods, method_id) != 0) {
    return WitnessRequirement::kRunning;
  }
  return std::nullopt;
}

template <typename Response>
Task<Result<Response>> answer_when_witnessed(Shard& shard, Task<Result<Response>> change,
                                             WitnessRequirement requirement) {
  CO_ASSIGN_OR_RETURN(Response response, co_await change);
  const uint64_t position = shard.get_state().history.get_position();
  CO_RETURN_IF_ERROR(co_await shard.wait_until_change_witnessed(WitnessRequirement::kRunning));
  if (requirement == WitnessRequirement::kEnough && !shard.is_change_witnessed(position)) {
    co_await sleep_for(kUnwitnessedChangeDelay);
    if (!shard.is_change_witnessed(position)) {
      co_return make_error(ErrorCode::kBusy,
                           "the request is applied, and waits for the storage nodes: its result is "
                           "reported once {} hosts have stored it. See 'caldera status'",
                           kMinInformedWitnessCount);
    }
  }
  if constexpr (requires { response.unwitnessed_position(); }) {
    response.set_unwitnessed_position(shard.is_change_witnessed(position) ? 0 : position);
  }
  co_return response;
}

Result<proto::Empty> check_change_included(const ShardState& state,
                                           const proto::UnwitnessedChange& change) {
  if (!state.history.includes_position(change.position())) {
    return make_error(kRequestExpired,
                      "the outcome is unknown: shard {} was rolled back, and lacks position {}",
                      state.shard, change.position());
  }
  return proto::Empty();
}

Status check_generation(const ShardState& state, uint32_t min_generation) {
  if (raft::get_generation(state.history.get_position()) < min_generation) {
    return make_error(ErrorCode::kNotLeader, "this replica of shard {} precedes generation {}",
                      state.shard, min_generation);
  }
  return {};
}

template <typename Response>
Task<Result<Response>> reject_request(std::unexpected<Error> error) {
  co_return error;
}

template <typename Response>
Task<Result<Response>> redirect_if_moved(Shard& shard, Task<Result<Response>> handler,
                                         std::vector<VolumeId> volumes) {
  Result<Response> response = co_await handler;
  if (has_error(response, kVolumeMoved)) {
    Error current = co_await shard.redirect_request(std::move(volumes));
    // Below format version 5, the result of a command has no redirect.
    if (current.code != kVolumeMoved || response.error().detail.empty()) {
      co_return std::unexpected(std::move(current));
    }
  }
  co_return response;
}

// Returns the last move of the attachment's volume, or 0, if the shard has the attachment.
std::optional<uint64_t> find_import_operation(const ShardState& state, AttachmentId id) {
  const AttachmentState* const attachment = state.attachments.find(id);
  if (attachment == nullptr) {
    return std::nullopt;
  }
  const proto::shard_log::MoveRecord* const move = state.moves.find(attachment->target.volume);
  return move == nullptr ? 0 : move->operation();
}

// The handler treats an attachment that has left the shard as a detached one. Its refusal is final
// for a gateway, and so is an outdated redirect, so neither may rest on a stale state.
template <typename Response>
Task<Result<Response>> redirect_if_moved(Shard& shard, Task<Result<Response>> handler,
                                         AttachmentId attachment) {
  const std::optional<uint64_t> first_import = find_import_operation(shard.get_state(), attachment);
  Result<Response> response = co_await handler;
  if (shard.get_state().moved_attachments.contains(attachment)) {
    CO_RETURN_IF_ERROR(co_await shard.get_replica().get_group().read_barrier());
  }
  const VolumeId* const volume = shard.get_state().moved_attachments.find(attachment);
  if (volume == nullptr) {
    const std::optional<uint64_t> last_import =
        find_import_operation(shard.get_state(), attachment);
    if (has_error(response, ErrorCode::kFenced) && last_import && last_import != first_import) {
      co_return make_error(ErrorCode::kBusy, "attachment {} has arrived during the request",
                           attachment);
    }
    co_return response;
  }
  // A gateway releases no lease while its open is unanswered, and the move waits for that release.
  if constexpr (std::same_as<Response, proto::OpenAttachmentResponse>) {
    if (response) {
      co_return response;
    }
    if (!shard.get_state().is_drained(*volume)) {
      co_return make_error(ErrorCode::kBusy, "a lease on the moved volume {} is not yet released",
                           *volume);
    }
  }
  std::vector<VolumeId> volumes{*volume};
  co_return std::unexpected(co_await shard.redirect_request(std::move(volumes)));
}

// Runs `handler`, and redirects `request` if what it names has moved to another shard.
template <typename Response, typename Request, typename Handler>
Task<Result<Response>> call_handler(const Handler& handler, Shard& shard, Request request) {
  const auto call_with_redirect = [&](auto subject) {
    return redirect_if_moved<Response>(shard, std::invoke(handler, shard, std::move(request)),
                                       std::move(subject));
  };
  if constexpr (VolumeRequest<Request>) {
    return call_with_redirect(list_named_volumes(request));
  } else if constexpr (std::same_as<Request, proto::OpenAttachmentRequest>) {
    return call_with_redirect(AttachmentId(request.attachment()));
  } else if constexpr (std::same_as<Request, proto::HolderRequest>) {
    return call_with_redirect(AttachmentId(request.sender().attachment()));
  } else {
    return std::invoke(handler, shard, std::move(request));
  }
}

template <typename Response, typename Request, typename Query>
Task<Result<Response>> run_query(ShardReplica& replica, Request request, Query query,
                                 size_t page_size) {
  CO_RETURN_IF_ERROR(co_await replica.get_group().read_barrier());
  CO_RETURN_IF_ERROR(check_volumes_present(replica.get_state(), request));
  if constexpr (std::invocable<Query, const ShardState&, const Request&, size_t>) {
    co_return query(replica.get_state(), request, page_size);
  } else {
    co_return query(replica.get_state(), request);
  }
}

}  // namespace

ShardServer::ShardServer(rpc::Server& server, raft::Host& host, ClusterClient& cluster,
                         ShardOptions options, JobOptions job_options)
    : server_(server),
      host_(host),
      cluster_(cluster),
      options_(options),
      job_options_(job_options) {
  register_data_methods();
  register_management_methods();
}

ShardServer::~ShardServer() = default;

Status ShardServer::open_shard(ShardId shard, std::vector<Address> members) {
  if (!shards_.contains(shard)) {
    auto opened = std::make_unique<Shard>(shard, cluster_, options_);
    RETURN_IF_ERROR(opened->start_replica(host_, std::move(members)));
    job_services_.try_emplace(shard, *opened, cluster_, job_options_);
    shards_.emplace(shard, std::move(opened));
  }
  return {};
}

ShardView* ShardServer::find_shard(ShardId shard) {
  const auto position = shards_.find(shard);
  return position == shards_.end() ? nullptr : position->second.get();
}

raft::Group* ShardServer::find_group(ShardId shard) {
  const auto position = shards_.find(shard);
  return position == shards_.end() ? nullptr : &position->second->get_replica().get_group();
}

std::vector<Address> ShardServer::list_replica_addresses() {
  std::vector<Address> addresses;
  for (const auto& [id, shard] : shards_) {
    const raft::GroupStatus status = shard->get_replica().get_group().get_status();
    for (const raft::MemberStatus& member : status.members) {
      if (std::ranges::count(addresses, member.address) == 0) {
        addresses.push_back(member.address);
      }
    }
  }
  return addresses;
}

Result<proto::HistoryStatus> ShardServer::get_history_status(ShardId shard) {
  return shards_.at(shard)->get_history_status();
}

GatewayLinks::Summary ShardServer::summarize_gateway_links(ShardId id) {
  const auto shard = shards_.find(id);
  return shard == shards_.end() ? GatewayLinks::Summary()
                                : shard->second->get_gateway_links().make_summary(get_time());
}

Result<Shard*> ShardServer::get_open_shard(ShardId id) {
  const auto position = shards_.find(id);
  if (position == shards_.end()) {
    return make_error(ErrorCode::kNotLeader, "shard {} is not open on this metadata node", id);
  }
  return position->second.get();
}

void ShardServer::route_commit(const rpc::IncomingMessage& request, rpc::Responder responder) {
  const Result<CommitView> commit = CommitView::parse(request.body);
  const Result<Shard*> shard = commit ? get_open_shard(ShardId(commit->get_header().shard))
                                      : std::unexpected(commit.error());
  if (shard) {
    (*shard)->commit_entries(*commit, std::move(responder));
  } else {
    responder.send_error(shard.error());
  }
}

Result<std::string> ShardServer::confirm_session(ByteSpan request_bytes) {
  if (request_bytes.size() != sizeof(ConfirmSessionRequest)) {
    return make_error(ErrorCode::kInvalidArgument, "a ConfirmSession request has {} bytes, not {}",
                      request_bytes.size(), sizeof(ConfirmSessionRequest));
  }
  const auto request = load_record<ConfirmSessionRequest>(request_bytes);
  ASSIGN_OR_RETURN(Shard* const shard, get_open_shard(ShardId(request.shard)));
  ASSIGN_OR_RETURN(const raft::TermReport report, shard->get_replica().get_group().report_term());
  if (report.is_leader) {
    RETURN_IF_ERROR(shard->check_leases_unrevoked(request.session));
    Scheduler::get_current().coalesce_wakeups_until(get_cached_time() + kUncoalescedDuration, {});
  }
  std::string response;
  append_record(response,
                ConfirmSessionHeader{.term = report.term,
                                     .boot_nonce = report.boot_nonce,
                                     .is_leader = report.is_leader,
                                     .required_follower_count = report.required_follower_count});
  return response + encode_records(report.follower_nonces);
}

template <typename Request, typename Response, typename Handler>
void ShardServer::route_method(rpc::Method<Request, Response> method, Handler handler) {
  const bool is_inspection = std::ranges::count(kInspectionMethods, method.id) != 0;
  server_.handle(
      method, [this, method, handler, is_inspection](Request request) -> Task<Result<Response>> {
        const Result<Shard*> shard = get_open_shard(ShardId(request.shard()));
        if (!shard) {
          return reject_request<Response>(std::unexpected(shard.error()));
        }
        if (Status status = (*shard)->check_serving(!is_inspection); !status) {
          return reject_request<Response>(std::unexpected(std::move(status).error()));
        }
        if constexpr (requires { request.min_generation(); }) {
          if (Status status = check_generation((*shard)->get_state(), request.min_generation());
              !status) {
            return reject_request<Response>(std::unexpected(std::move(status).error()));
          }
          request.clear_min_generation();  // It is no part of the log entry.
        }
        if constexpr (requires { request.incarnations(); }) {
          if (Status status = (*shard)->get_admission().admit_edit(request); !status) {
            return reject_request<Response>(std::unexpected(std::move(status).error()));
          }
        }
        const auto requirement = find_witness_requirement(method.id, request);
        if constexpr (requires { request.defers_witness_wait(); }) {
          request.clear_defers_witness_wait();  // It is no part of the log entry.
        }
        Task<Result<Response>> task = call_handler<Response>(handler, **shard, std::move(request));
        return requirement ? answer_when_witnessed(**shard, std::move(task), *requirement)
                           : std::move(task);
      });
}

template <typename Request, typename Response, typename Command>
void ShardServer::route_command(rpc::Method<Request, Response> method, Command command) {
  route_method(method, [command](Shard& shard, const Request& request) {
    return shard.get_replica().propose(command, request);
  });
}

template <typename Request, typename Response, typename Query>
void ShardServer::route_query(rpc::Method<Request, Response> method, Query query) {
  route_method(method, [this, query](Shard& shard, Request request) {
    return run_query<Response>(shard.get_replica(), std::move(request), query, options_.page_size);
  });
}

void ShardServer::register_data_methods() {
  route_command(methods::kOpenSession, commands::kOpenSession);
  route_method(methods::kRenewSession, &Shard::renew_session);
  route_command(methods::kCloseSession, commands::kCloseSession);
  route_method(methods::kOpenAttachment, &Shard::open_attachment);
  route_method(methods::kCheckHolder, &Shard::check_holder);
  route_method(methods::kReplaceHolder, &Shard::replace_holder);
  route_command(methods::kClaimAttachment, commands::kClaimAttachment);
  route_command(methods::kStoreOwnership, commands::kStoreOwnership);
  route_command(methods::kReleaseLease, commands::kReleaseLease);
  server_.handle(methods::kCommit, std::bind_front(&ShardServer::route_commit, this));
  server_.handle(methods::kConfirmSession,
                 [this](const rpc::IncomingMessage& request, rpc::Responder responder) {
                   if (const Result<std::string> response = confirm_session(request.body)) {
                     responder.send_response({.body = to_bytes(*response)});
                   } else {
                     responder.send_error(response.error());
                   }
                 });
  route_query(methods::kLoadMap, queries::load_map);
  route_query(methods::kLoadMapHeader, queries::load_map_header);
  route_method(methods::kLoadRange, &Shard::load_range);
  route_method(methods::kDestage, &Shard::destage_tail);
  route_command(methods::kCompact, commands::kCompact);
  route_command(methods::kFlatten, commands::kFlatten);
  route_command(methods::kRepair, commands::kRepair);
  route_method(methods::kRetainSources, &Shard::retain_sources);
  route_method(methods::kFindSources, &Shard::find_sources);
  route_method(methods::kFindChunksWithoutSources, &Shard::find_chunks_without_sources);
  route_method(methods::kFindGarbage, &Shard::find_garbage);
  route_method(methods::kListReferences, &Shard::list_references);
  route_method(methods::kReportMissing, &Shard::report_missing);
  route_method(methods::kPollJob, [this](Shard&, proto::PollJobRequest request) {
    JobService& service = job_services_.at(ShardId(request.shard()));
    return service.poll_job(std::move(request));
  });
  route_method(methods::kListFlattenJobs,
               [this](Shard&, const proto::ListFlattenJobsRequest& request) {
                 return job_services_.at(ShardId(request.shard()))
                     .list_flatten_jobs(MapId(request.copying_map()));
               });
}

void ShardServer::register_management_methods() {
  route_method(methods::kActivateShardFormat, &Shard::activate_format);
  route_method(methods::kCreateVolumes, &Shard::create_volumes);
  route_command(methods::kDeleteVolumes, commands::kDeleteVolumes);
  route_query(methods::kGetVolumes, queries::get_volumes);
  route_query(methods::kListVolumes, queries::list_volumes);
  route_method(methods::kResizeVolumes, &Shard::resize_volumes);
  route_command(methods::kCloseRequests, commands::kCloseRequests);
  route_command(methods::kRenameVolumes, commands::kRenameVolumes);
  route_command(methods::kSetVolumeLimits, commands::kSetVolumeLimits);
  route_command(methods::kProtectVolumes, commands::kProtectVolumes);
  route_command(methods::kSetLabels, commands::kSetLabels);
  route_query(methods::kListUsage, queries::list_usage);
  route_command(methods::kRecordUsage, commands::kRecordUsage);
  route_method(methods::kListHiddenVersions, &Shard::list_hidden_versions);
  route_command(methods::kRollbackVolumes, commands::kRollbackVolumes);
  route_command(methods::kFlattenVolumes, commands::kFlattenVolumes);
  route_command(methods::kCreateSnapshots, commands::kCreateSnapshots);
  route_method(methods::kPrepareSnapshots, &Shard::prepare_snapshots);
  route_method(methods::kConfirmSnapshots, &Shard::confirm_snapshots);
  route_command(methods::kResolveSnapshots, commands::kResolveSnapshots);
  route_command(methods::kDeleteSnapshots, commands::kDeleteSnapshots);
  route_command(methods::kCreateSnapshotSet, commands::kCreateSnapshotSet);
  route_method(methods::kDeleteSnapshotSet,
               [this](Shard& shard, proto::DeleteSnapshotSetRequest request) {
                 request.set_page_size(options_.snapshot_deletion_page_size);
                 return shard.get_replica().propose(commands::kDeleteSnapshotSet, request);
               });
  route_query(methods::kFindSnapshotSet, queries::find_snapshot_set);
  route_query(methods::kListBackupStates, queries::list_backup_states);
  route_command(methods::kRecordBackup, commands::kRecordBackup);
  route_query(methods::kGetSnapshots, queries::get_snapshots);
  route_query(methods::kListSnapshots, queries::list_snapshots);
  route_command(methods::kPinSnapshots, commands::kPinSnapshots);
  route_command(methods::kUnpinSnapshots, commands::kUnpinSnapshots);
  route_method(methods::kAttach, &Shard::attach_targets);
  route_method(methods::kDetach, &Shard::detach_targets);
  route_method(methods::kHandOver, &Shard::hand_over);
  route_method(methods::kRevokeClient, &Shard::revoke_client);
  route_command(methods::kMoveAttachments, commands::kMoveAttachments);
  route_method(methods::kExportVolumes, &Shard::export_volumes);
  route_method(methods::kImportVolumes, &Shard::import_volumes);
  route_method(methods::kFenceMoves, &Shard::fence_moves);
  route_command(methods::kFlattenChildren, commands::kFlattenChildren);
  route_query(methods::kGetMoveSpace, queries::get_move_space);
  route_method(methods::kGetShardStatistics, &Shard::get_statistics);
  route_query(methods::kListMaps, queries::list_maps);
  route_command(methods::kRetireNodes, commands::kRetireNodes);
  route_command(methods::kChangeShardHistory, commands::kChangeHistory);
  route_query(methods::kWaitForWitnesses, check_change_included);
  route_query(methods::kListLinks, queries::list_links);
  route_command(methods::kRestorePins, commands::kRestorePins);
  route_command(methods::kSeverParents, commands::kSeverParents);
  route_command(methods::kRestoreParents, commands::kRestoreParents);
  route_query(methods::kListMoves, queries::list_moves);
  route_command(methods::kRenumberVolumes, commands::kRenumberVolumes);
  route_command(methods::kRestoreRedirects, commands::kRestoreRedirects);
  route_query(methods::kGetRecoverySource, queries::get_recovery_source);
}

}  // namespace caldera
