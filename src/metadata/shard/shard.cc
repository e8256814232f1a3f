#include "metadata/shard/shard.h"

#include <algorithm>

#include "base/duration_histogram.h"
#include "metadata/shard/queries.h"
#include "metadata/shard/range_sizing.h"
#include "metadata/shard/statistics.h"

namespace caldera {
namespace {

// In a large cluster few chunks are on a given node, and skipping one takes a few nanoseconds.
constexpr size_t kScannedChunksPerItem = 8;

// A fully written range fits in one page.
constexpr size_t kChunksPerItem = 2;

// The runs and chunks of one range, and of all, in the response to a destage. A range that is left
// out is loaded only if it is read.
constexpr size_t kMaxReturnedRangeItemCount = 1024;
constexpr size_t kMaxReturnedItemCount = 16 * kMaxReturnedRangeItemCount;

const StageHistogram kWitnessStage("witness_wait");  // After the Raft round.

// The other witnesses are called once a commit has waited this multiple of its Raft round for them.
constexpr int kLateWitnessFactor = 2;
constexpr Duration kMinWitnessDelay = 2ms;
constexpr Duration kMaxWitnessDelay = 20ms;

bool has_draining_lease(const SessionState& session) {
  return std::ranges::any_of(session.revoked_leases,
                             [](const auto& entry) { return !entry.second.is_expired; });
}

proto::RenewSessionResponse make_renewal_response(const SessionState& session) {
  proto::RenewSessionResponse response;
  for (const auto& [lease, revoked] : session.revoked_leases) {
    *response.add_revoked_leases() = to_proto(lease);
  }
  return response;
}

// A client treats kFenced as a revocation. But it can reach another gateway through an outdated
// address, and must then keep trying.
Status check_attachment_gateway(const ShardState& state, proto::OpenAttachmentRequest request) {
  const AttachmentState* const attachment =
      state.attachments.find(AttachmentId(request.attachment()));
  if (attachment == nullptr || attachment->gateway == request.gateway() ||
      attachment->is_at_group(request.group())) {
    return {};
  }
  const std::string gateway = std::exchange(*request.mutable_gateway(), attachment->gateway);
  if (!commands::authenticate_attachment(state, request)) {
    return {};
  }
  return make_error(ErrorCode::kNotFound,
                    "attachment {} of shard {} is at {}, and not at gateway {}",
                    request.attachment(), state.shard, attachment->gateway, gateway);
}

// Whether `result` has the outcome APPLIED for each map.
bool is_commit_applied(std::string_view result) {
  const Result<ByteSpan> body = get_result_body(result);
  for (ByteSpan rest = body.value_or(ByteSpan()); !rest.empty();
       rest = rest.subspan(sizeof(MapCommitResult))) {
    if (load_record<MapCommitResult>(rest).outcome != proto::CommitResponse::APPLIED) {
      return false;
    }
  }
  return body.has_value();
}

std::unexpected<Error> make_leader_change_error(ShardId shard) {
  return make_error(ErrorCode::kUnavailable,
                    "shard {} changed its leader before its witnesses answered", shard);
}

bool lacks_version(const ShardState& state, const proto::KnownVersion& known) {
  const MapState* const map = state.maps.find(MapId(known.map()));
  return map != nullptr ? map->version.value < known.version()
                        : known.map() > state.last_identifier;
}

}  // namespace

Shard::Shard(ShardId id, ClusterClient& cluster, const ShardOptions& options)
    : cluster_(cluster), options_(options), replica_(id) {}

Status Shard::start_replica(raft::Host& host, std::vector<Address> members) {
  RETURN_IF_ERROR(replica_.open_group(host, std::move(members)));
  tasks_.spawn(follow_leadership());
  return {};
}

uint64_t Shard::get_leader_term() const {
  return leader_ && leader_->get_term() == replica_.get_leader_term() ? leader_->get_term() : 0;
}

std::vector<MapId> Shard::take_changed_maps() {
  return leader_ ? leader_->take_changed_maps() : std::vector<MapId>();
}

std::optional<MeasurementScopes> Shard::take_measurement_scopes() {
  return leader_ ? leader_->get_reclaimer().take_measurement_scopes() : std::nullopt;
}

Status Shard::check_serving(bool needs_current_history) {
  ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  return needs_current_history ? leader->get_history_guard().check_current() : Status();
}

Status Shard::check_leases_unrevoked(SessionId id) {
  RETURN_IF_ERROR(check_serving(/*needs_current_history=*/true));
  ASSIGN_OR_RETURN(const SessionState* const session, get_state().get_session(id));
  if (!session->revoked_leases.empty()) {
    return make_error(ErrorCode::kFenced, "session {} has {} revoked leases", id,
                      session->revoked_leases.size());
  }
  return {};
}

Result<proto::HistoryStatus> Shard::get_history_status() {
  ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  return leader->get_history_guard().get_status();
}

Task<Result<proto::RenewSessionResponse>> Shard::renew_session(proto::RenewSessionRequest request) {
  if (request.is_confirmation()) {
    co_return co_await list_revocations(SessionId(request.session()));
  }
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  const std::shared_ptr<Instant> end_time =
      leader->get_leases().track_renewal(SessionId(request.session()));
  auto response = co_await run_renewal(request);
  *end_time = get_time();
  co_return response;
}

Task<Result<proto::RenewSessionResponse>> Shard::run_renewal(
    const proto::RenewSessionRequest& request) {
  const Instant arrival_time = get_time();
  const Instant response_time =
      arrival_time + (request.skips_delay() ? 0s : options_.renewal_delay);
  const SessionId id(request.session());
  CO_RETURN_IF_ERROR(co_await admit_renewal(request));
  CO_RETURN_IF_ERROR(co_await confirm_renewal(request));
  if (request.omits_lease()) {
    co_return proto::RenewSessionResponse();
  }
  while (get_time() < response_time && get_leader_term() != 0) {
    const SessionState* const session = get_state().sessions.find(id);
    if (session == nullptr || has_draining_lease(*session)) {
      break;
    }
    co_await leases_changed_.wait_until(response_time);
  }
  co_return grant_lease(request, arrival_time);
}

Task<Result<proto::RenewSessionResponse>> Shard::list_revocations(SessionId id) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().urgent_read_barrier());
  CO_RETURN_IF_ERROR(check_serving(/*needs_current_history=*/true));
  CO_ASSIGN_OR_RETURN(const SessionState* const session, get_state().get_session(id));
  co_return make_renewal_response(*session);
}

Task<Status> Shard::verify_known_version(proto::KnownVersion known, std::string gateway) {
  const auto is_lost = [this, known] { return lacks_version(get_state(), known); };
  // The gateway may know a commit that only the witnesses hold.
  if (get_leader_term() != 0 && leader_->get_history_guard().is_replay_pending() && is_lost()) {
    leader_->get_history_guard().check_after_replay(std::move(gateway), MapId(known.map()),
                                                    is_lost);
    co_return Status();
  }
  co_return co_await halt_if_lost(is_lost, std::move(gateway));
}

Task<Status> Shard::halt_if_lost(std::function<bool()> is_lost, std::string gateway) {
  if (!is_lost()) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  if (is_lost()) {
    leader->get_history_guard().halt_for_lost_commit(gateway);
  }
  co_return leader->get_history_guard().check_not_rolled_back();
}

Task<Status> Shard::admit_renewal(const proto::RenewSessionRequest& request) {
  const SessionId id(request.session());
  if (request.has_origin() && request.origin().cluster_uuid() == cluster_.get_cluster_uuid()) {
    const auto is_lost = [&] { return !get_state().history.includes_position(id.value); };
    CO_RETURN_IF_ERROR(co_await halt_if_lost(is_lost, request.origin().owner()));
  }
  // A recovery, which gives up commits on purpose, closes all sessions.
  const SessionState* const session = get_state().sessions.find(id);
  if (session == nullptr || request.omits_lease()) {
    co_return check_serving(/*needs_current_history=*/true);
  }
  CO_ASSIGN_OR_RETURN(ShardLeader * leader, get_leader());
  if (!leader->get_history_guard().check_current()) {
    // The session stays open, so that the next leader waits for its version too.
    CO_RETURN_IF_ERROR(leader->get_leases().record_renewal(id, request.process()));
  }
  CO_RETURN_IF_ERROR(co_await verify_known_version(request.known_version(), session->owner));
  CO_ASSIGN_OR_RETURN(leader, get_leader());
  Status status = leader->get_history_guard().check_current();
  if (!status && leader->get_leases().record_early_renewal(id)) {
    status.error().code = ErrorCode::kBusy;  // The next call has a current version.
  }
  co_return status;
}

Task<Status> Shard::confirm_renewal(const proto::RenewSessionRequest& request) {
  const SessionId id(request.session());
  const SessionState* const session = get_state().sessions.find(id);
  if (session != nullptr && request.watermark() > session->watermark) {
    proto::RenewSessionRequest command;
    command.set_session(request.session());
    command.set_watermark(request.watermark());
    CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kAdvanceWatermark, command));
  } else if (session == nullptr || !request.omits_lease()) {
    CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  }
  // The holder then waits for its own metadata to return, and does not fail its clients' requests.
  if (!get_state().history.includes_position(id.value)) {
    co_return make_error(ErrorCode::kOverloaded,
                         "session {} belongs to another history of shard {}", id,
                         get_state().shard);
  }
  CO_ASSIGN_OR_RETURN(const SessionState* const current, get_state().get_session(id));
  if (!request.omits_lease()) {
    const auto& unreachable = request.unreachable_replicas();
    gateway_links_.record_renewal(id, current->owner, {unreachable.begin(), unreachable.end()},
                                  get_time() + options_.lease_duration);
  }
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return leader->get_leases().record_renewal(id, request.process());
}

Result<proto::RenewSessionResponse> Shard::grant_lease(const proto::RenewSessionRequest& request,
                                                       Instant arrival_time) {
  const SessionId id(request.session());
  ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  ASSIGN_OR_RETURN(const SessionState* const session, get_state().get_session(id));
  leader->get_leases().record_lease(id, arrival_time);
  proto::RenewSessionResponse response = make_renewal_response(*session);
  response.set_lease_duration_ms(options_.lease_duration / 1ms);
  for (const LeaseId lease : leader->get_destage_advisor().list_leases_to_destage(id)) {
    *response.add_leases_to_destage() = to_proto(lease);
  }
  if (!request.has_origin() && !cluster_.get_cluster_uuid().empty()) {
    response.mutable_origin()->set_cluster_uuid(cluster_.get_cluster_uuid());
    response.mutable_origin()->set_owner(session->owner);
  }
  if (request.lists_predecessors()) {
    for (const SessionId predecessor : leader->get_leases().list_predecessors(request.process())) {
      response.add_predecessor_sessions(predecessor.value);
    }
  }
  return response;
}

// Rejects an open that was sent before the attachment's newest lease began. The applied state is
// enough: the holder of a lease that is still uncommitted can write only after this open.
Status Shard::check_last_epoch(const proto::OpenAttachmentRequest& request) const {
  const AttachmentState* const attachment =
      commands::authenticate_attachment(get_state(), request).value_or(nullptr);
  if (attachment == nullptr || !request.has_last_epoch() ||
      request.last_epoch() == attachment->epoch.value ||
      (attachment->is_held && attachment->session.value == request.session() &&
       attachment->holder_token == request.holder_token())) {
    return {};
  }
  return std::unexpected(
      Error{ErrorCode::kBusy,
            fmt::format("last_epoch={} is not the epoch {} of attachment {}", request.last_epoch(),
                        attachment->epoch, request.attachment()),
            std::to_string(attachment->epoch.value)});
}

Task<Result<proto::OpenAttachmentResponse>> Shard::open_attachment(
    proto::OpenAttachmentRequest request) {
  // The URI is from another cluster. A refusal would fail a guest while the disks are not mounted.
  if (get_state().last_identifier == 0 && replica_.get_group().is_leader()) {
    co_return make_error(ErrorCode::kOverloaded,
                         "shard {} has never had a volume: see 'caldera status'",
                         get_state().shard);
  }
  if (commands::authenticate_attachment(get_state(), request)) {
    CO_RETURN_IF_ERROR(co_await verify_known_version(request.known_version(), request.gateway()));
  }
  CO_RETURN_IF_ERROR(co_await route_open(request));
  CO_RETURN_IF_ERROR(check_last_epoch(request));
  request.set_tracks_clients(true);
  auto result = co_await replica_.propose(commands::kOpenAttachment, request);
  if (has_error(result, ErrorCode::kFenced)) {
    CO_RETURN_IF_ERROR(check_attachment_gateway(get_state(), request));
  }
  CO_ASSIGN_OR_RETURN(auto response, std::move(result));
  // The holder serves the map's unanswered commits, and acknowledges those that it has sent.
  if (!response.has_snapshot_version()) {
    CO_RETURN_IF_ERROR(co_await wait_until_map_witnessed(MapId(response.map())));
  }
  co_return response;
}

Task<Result<proto::LoadRangeResponse>> Shard::load_range(proto::LoadRangeRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return leader->get_range_pager().load_page(get_state(), request,
                                                kChunksPerItem * options_.page_size);
}

void Shard::commit_entries(const CommitView& commit, rpc::Responder responder) {
  if (commit_delays_.empty()) {
    propose_commit(commit, std::move(responder));
  } else {
    tasks_.spawn(commit_after_delay(Buffer::copy_from(commit.get_bytes()), std::move(responder)));
  }
}

Task<> Shard::commit_after_delay(Buffer request, rpc::Responder responder) {
  const CommitView commit = CommitView::parse(request.get_bytes()).value();
  co_await commit_delays_.wait_until_allowed(commit);
  propose_commit(commit, std::move(responder));
}

void Shard::propose_commit(const CommitView& commit, rpc::Responder responder) {
  if (const Status status = check_serving(/*needs_current_history=*/true); !status) {
    responder.send_error(status.error());
    return;
  }
  if (get_leader().value()->get_history_guard().is_publication_late()) {
    responder.send_error(
        {ErrorCode::kOverloaded, "the witnesses of the shard lag: see 'caldera status'"});
    return;
  }
  if (const Status status = get_admission().admit_commit(commit); !status) {
    responder.send_error(status.error());
    return;
  }
  const std::string old_entry =
      get_state().format_version < kFormatVersion2
          ? encode_command(commands::kVersion1CommitType, to_proto(commit))
          : "";
  const uint64_t index = replica_.get_group().start_proposal(
      old_entry.empty() ? to_string_view(commit.get_bytes()) : old_entry,
      [this, start_time = get_cached_time(),
       responder = std::move(responder)](const Result<std::string>& result) mutable {
        if (result) {
          tasks_.spawn(answer_commit(*result, start_time, std::move(responder)));
        } else {
          responder.send_error(result.error());
        }
      });
  if (index != 0) {
    leader_->get_history_guard().publish_commit(index, commit.get_bytes());
  }
}

// A replay after a rollback could apply a commit that has been refused here, so a refusal waits for
// its position.
Task<> Shard::answer_commit(std::string result, Instant start_time, rpc::Responder responder) {
  if (get_leader_term() == 0) {
    responder.send_error(make_leader_change_error(get_state().shard).error());
    co_return;
  }
  HistoryGuard& guard = leader_->get_history_guard();
  const uint64_t position = get_state().history.get_position();
  const Instant apply_time = get_cached_time();
  const Duration delay = std::clamp(kLateWitnessFactor * (apply_time - start_time),
                                    kMinWitnessDelay, kMaxWitnessDelay);
  Task<Status> wait = is_commit_applied(result)
                          ? guard.wait_until_commits_witnessed(position, delay)
                          : guard.wait_until_witnessed(position, WitnessRequirement::kEnough);
  const Status status = co_await wait;
  kWitnessStage.add(get_cached_time() - apply_time);
  const Result<ByteSpan> body = status ? get_result_body(result) : std::unexpected(status.error());
  body ? responder.send_response({.body = *body}) : responder.send_error(body.error());
}

Task<Status> Shard::wait_until_change_witnessed(WitnessRequirement requirement) {
  if (get_leader_term() == 0) {
    co_return make_leader_change_error(get_state().shard);
  }
  co_return co_await leader_->get_history_guard().wait_until_change_witnessed(requirement);
}

bool Shard::is_change_witnessed(uint64_t position) {
  return get_leader_term() != 0 && leader_->get_history_guard().is_change_witnessed(position);
}

Task<Status> Shard::wait_until_map_witnessed(MapId map) {
  if (get_leader_term() == 0) {
    co_return make_leader_change_error(get_state().shard);
  }
  const MapState* const state = get_state().maps.find(map);
  if (state == nullptr) {
    co_return Status();
  }
  co_return co_await leader_->get_history_guard().wait_until_commits_witnessed(
      get_state().history.get_unwitnessed_position(state->commit_position));
}

Task<Result<proto::BatchResponse>> Shard::prepare_snapshots(
    proto::PrepareSnapshotsRequest request) {
  for (const uint64_t id : request.volumes()) {
    if (const VolumeState* const volume = get_state().volumes.find(VolumeId(id));
        volume != nullptr && volume->snapshot_attempt < request.attempt()) {
      commit_delays_.start_delay(volume->map, get_time() + request.max_commit_delay_ms() * 1ms);
    }
  }
  return replica_.propose(commands::kPrepareSnapshots, request);
}

Task<Result<proto::BatchResponse>> Shard::confirm_snapshots(
    proto::ConfirmSnapshotsRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  for (const uint64_t id : request.volumes()) {
    if (const VolumeState* const volume = get_state().volumes.find(VolumeId(id))) {
      commit_delays_.end_delay(volume->map);
    }
  }
  co_return commands::confirm_snapshots(get_state(), request);
}

// The ranges are serialized here, and not by the command, so that followers skip that work.
Task<Result<proto::DestageResponse>> Shard::destage_tail(proto::DestageRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kDestage, request));
  const MapState* const map = get_state().maps.find(MapId(request.map()));
  if (map == nullptr || map->destaged_version.value != request.last_version()) {
    co_return make_error(ErrorCode::kFenced,
                         "map {} was dropped or destaged again after last_version={}",
                         request.map(), request.last_version());
  }
  proto::DestageResponse response;
  *response.mutable_header() = make_map_header(*map);
  size_t item_budget = kMaxReturnedItemCount;
  for (const proto::Range& range : request.additions()) {
    const RangeState* const current = map->ranges.find(range.index());
    if (current != nullptr &&
        current->get_item_count() <= std::min(item_budget, kMaxReturnedRangeItemCount)) {
      *response.add_ranges() = make_range_message(*current, range.index(), 0, item_budget);
      item_budget -= current->get_item_count();
    } else {
      response.add_ranges()->set_index(range.index());
    }
  }
  co_return response;
}

Task<Result<proto::Empty>> Shard::retain_sources(proto::ChunkSources request) {
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return co_await leader->get_sources().retain_sources(std::move(request));
}

Task<Result<proto::FindSourcesResponse>> Shard::find_sources(proto::FindSourcesRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return leader->get_sources().find_sources(request);
}

Task<Result<proto::ChunkList>> Shard::find_chunks_without_sources(proto::ChunkList request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return leader->get_sources().find_chunks_without_sources(request);
}

Task<Result<proto::FindGarbageResponse>> Shard::find_garbage(proto::FindGarbageRequest request) {
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  CO_ASSIGN_OR_RETURN(auto response, queries::find_garbage(get_state(), request));
  if (request.node() != 0) {
    HistoryGuard& guard = leader->get_history_guard();
    const auto claim = guard.make_claim(NodeId(request.node()), request.known_position());
    if (const Status status = guard.check_current(); !status) {
      co_return make_error(ErrorCode::kBusy, "{}", status.error());
    }
    CO_ASSIGN_OR_RETURN(*response.mutable_claim(), claim);
    if (get_state().history.is_reclamation_suspended()) {
      response.clear_garbage_fragments();
    }
  }
  co_return response;
}

Task<Result<proto::ReportMissingResponse>> Shard::report_missing(
    proto::ReportMissingRequest request) {
  proto::ReportMissingResponse response;
  if (request.has_announcement()) {
    const proto::IncarnationAnnouncement& announcement = request.announcement();
    CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
    // No fragment precedes the first volume.
    if (get_state().last_identifier == 0) {
      response.set_incarnation(announcement.incarnation());
      co_return response;
    }
    CO_RETURN_IF_ERROR(check_serving(/*needs_current_history=*/true));
    response.set_incarnation(get_admission().record_announcement(announcement));
    if (response.incarnation() != announcement.incarnation()) {
      co_return response;
    }
  }
  // The node reports each loss once in a pass, so a history that is discarded must not take it.
  CO_RETURN_IF_ERROR(check_serving(/*needs_current_history=*/get_state().last_identifier != 0));
  CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kMarkMissing, request));
  co_return response;
}

// Each storage node scans the whole chunk table, and all of them do so after a power loss. One page
// for each loop iteration keeps their requests from queueing ahead of commits.
Task<Result<proto::ListReferencesResponse>> Shard::list_references(
    proto::ListReferencesRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  const Semaphore::Permit permit = co_await reference_scans_.acquire();
  co_await yield_to_loop();
  // The node concludes from the list whether its disk is an old copy. A shard that has never had a
  // volume may lack the storage nodes for a confirmation.
  CO_RETURN_IF_ERROR(check_serving(/*needs_current_history=*/get_state().last_identifier != 0));
  co_return queries::list_references(get_state(), request,
                                     kScannedChunksPerItem * options_.page_size);
}

Task<Result<proto::BatchResponse>> Shard::create_volumes(proto::CreateVolumesRequest request) {
  // A new shard must have the cluster's format before its first volume is used.
  if (cluster_.get_view_count() == 0 || cluster_.get_cluster_uuid().empty()) {
    CO_RETURN_IF_ERROR(co_await cluster_.refresh_view());
  }
  CO_RETURN_IF_ERROR(co_await replica_.activate_format(cluster_.get_format_version()));
  const uint64_t range_block_count =
      co_await choose_initial_range_block_count(get_state(), cluster_, options_, request);
  request.set_range_block_count(range_block_count);
  co_return co_await replica_.propose(commands::kCreateVolumes, request);
}

Task<Result<proto::BatchResponse>> Shard::resize_volumes(proto::ResizeVolumesRequest request) {
  Semaphore::Permit permit = co_await resizes_.acquire();
  co_await widen_single_ranges(replica_, options_, request);
  permit.reset();
  co_return co_await replica_.propose(commands::kResizeVolumes, request);
}

Task<Result<proto::Empty>> Shard::activate_format(proto::ActivateFormatRequest request) {
  if (cluster_.get_format_version() < request.format_version()) {
    co_return make_error(ErrorCode::kBusy,
                         "shard {} has not seen the cluster activate format version {}",
                         get_state().shard, request.format_version());
  }
  co_return co_await replica_.activate_format(request.format_version());
}

Task<Result<proto::AttachResponse>> Shard::attach_targets(proto::AttachRequest request) {
  request.set_tracks_clients(true);
  CO_ASSIGN_OR_RETURN(auto response, co_await replica_.propose(commands::kAttach, request));
  for (const proto::AttachRequest::Item& item : request.items()) {
    CO_RETURN_IF_ERROR(co_await wait_until_drained(from_proto(item.target())));
  }
  co_return response;
}

template <typename Request>
Task<Result<proto::BatchResponse>> Shard::propose_and_drain(
    commands::Command<Request, proto::BatchResponse> command, Request request) {
  CO_ASSIGN_OR_RETURN(auto response, co_await replica_.propose(command, request));
  for (const proto::Target& target : request.targets()) {
    CO_RETURN_IF_ERROR(co_await wait_until_drained(from_proto(target)));
  }
  co_return response;
}

Task<Result<proto::BatchResponse>> Shard::detach_targets(proto::TargetsRequest request) {
  return propose_and_drain(commands::kDetach, std::move(request));
}

Task<Result<proto::BatchResponse>> Shard::hand_over(proto::ClientRequest request) {
  return propose_and_drain(commands::kHandOver, std::move(request));
}

Task<Result<proto::BatchResponse>> Shard::revoke_client(proto::ClientRequest request) {
  return propose_and_drain(commands::kRevokeClient, std::move(request));
}

Task<Result<proto::ShardStatistics>> Shard::get_statistics(
    proto::GetShardStatisticsRequest request) {
  CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  co_return co_await collect_statistics(get_state(), cluster_, domains_, request,
                                        options_.page_size);
}

Task<Result<proto::ListHiddenVersionsResponse>> Shard::list_hidden_versions(
    proto::ListHiddenVersionsRequest /*request*/) {
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  co_return leader->get_reclaimer().get_hidden_versions();
}

Result<ShardLeader*> Shard::get_leader() {
  if (get_leader_term() == 0) {
    return std::unexpected(replica_.get_group().make_not_leader_error());
  }
  return &*leader_;
}

Task<Status> Shard::wait_until_drained(AttachmentTarget target) {
  while (get_state().draining_targets.contains(target)) {
    if (get_leader_term() == 0) {
      co_return make_error(ErrorCode::kUnavailable,
                           "shard {} changed its leader before the lease on volume {} ended",
                           get_state().shard, target.volume);
    }
    co_await leases_changed_.wait();
  }
  co_return Status();
}

Task<> Shard::follow_leadership() {
  while (true) {
    if (get_leader_term() == 0) {
      leader_.reset();
      if (replica_.get_leader_term() != 0) {
        leader_.emplace(replica_, cluster_, options_, leases_changed_);
      }
      leases_changed_.notify_all();
    }
    co_await replica_.get_group().wait_for_leadership_change();
  }
}

}  // namespace caldera
