#include "management/recovery/recovery.h"

#include <ranges>

#include "management/health.h"
#include "management/membership.h"
#include "metadata/cluster/format_support.h"
#include "metadata/cluster/move_survey.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/shard_state_machine.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/history_methods.h"
#include "runtime/future.h"

namespace caldera::management {
namespace {

constexpr size_t kUploadPageSize = 256 * kKiB;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kReportPollInterval = 500ms;
constexpr Duration kRenewalInterval = 1s;

// The reply to the last request waits for a checkpoint of all groups of the node.
constexpr Duration kRequestTimeout = 5min;

Task<Status> reserve_generation(Context context, std::string address, uint32_t generation) {
  CO_ASSIGN_OR_RETURN(const Address node, parse_address(address));
  proto::ReserveGenerationRequest request;
  request.set_generation(generation);
  const Duration timeout = std::min(kRequestTimeout, context.deadline - get_time());
  const auto response = co_await context.cluster.get_rpc().call(node, methods::kReserveGeneration,
                                                                request, {}, {.timeout = timeout});
  if (!has_error(response, ErrorCode::kUnsupported)) {
    CO_RETURN_IF_ERROR(response);
  }
  co_return Status();
}

Task<Status> send_request(Context context, Address node,
                          const proto::StartGenerationRequest& request) {
  const Duration timeout = std::min(kRequestTimeout, context.deadline - get_time());
  CO_RETURN_IF_ERROR(
      co_await context.cluster.get_rpc().call(node, methods::kStartGeneration, request, {},
                                              {.timeout = timeout, .lane = rpc::Lane::kBulk}));
  co_return Status();
}

Task<Status> upload_state(Context context, Address node, std::vector<std::string_view> pieces,
                          proto::StartGenerationRequest& request) {
  request.set_is_restore(true);
  request.set_transfer_id(context.cluster.get_runtime().random());
  for (const std::string_view& piece : pieces) {
    request.add_pieces(piece.data(), piece.size());
    if (&piece == &pieces.back() || request.ByteSizeLong() >= kUploadPageSize) {
      CO_RETURN_IF_ERROR(co_await send_request(context, node, request));
      request.clear_pieces();
      request.set_page_index(request.page_index() + 1);
    }
  }
  co_return Status();
}

Task<Status> start_generation(Context context, const RecoveryPlan& plan,
                              const RecoveredGroup& group, Address node) {
  proto::StartGenerationRequest request;
  request.set_group(group.id.value);
  request.set_newest_format_version(kNewestFormatVersion);
  if (group.source == RecoverySource::kBackup) {
    CO_RETURN_IF_ERROR(
        co_await upload_state(context, node, plan.backup->pieces.at(group.id.value), request));
  } else if (group.source == RecoverySource::kNone) {
    const auto pieces = raft::read_all_pieces(*ShardStateMachine(group.id).capture_checkpoint());
    CO_RETURN_IF_ERROR(
        co_await upload_state(context, node, {pieces.begin(), pieces.end()}, request));
  }
  *request.mutable_recovery() = plan.request;
  if (group.position_limit) {
    request.set_position_limit(*group.position_limit);
  }
  CO_RETURN_IF_ERROR(co_await send_request(context, node, request));
  if (group.id == ShardId()) {
    context.cluster.get_cluster_group().set_presumed_leader(node);
  }
  co_return Status();
}

// Sets `outcome` if the group has continued without `generation`. Runs until then.
Task<> renew_generation(Context context, ShardId group, Address node, uint32_t generation,
                        Future<Status>& outcome) {
  proto::RenewGenerationRequest request;
  request.set_group(group.value);
  request.set_generation(generation);
  while (true) {
    co_await sleep_for(kRenewalInterval);
    const auto response = co_await context.cluster.get_rpc().call(
        node, methods::kRenewGeneration, request, {}, {.timeout = kDefaultQueryTimeout});
    if (has_error(response, ErrorCode::kConflict)) {
      outcome.set_value(make_error(ErrorCode::kConflict,
                                   "{}. If 'caldera status' still asks for a recovery, repeat this "
                                   "command, which also gives up the later changes",
                                   response.error().message));
      co_return;
    }
  }
}

// Whether the cluster group's leader cannot reconcile the moves between shards while a node runs
// release 0.4.0. A leader of that release does not wait.
Task<bool> needs_format_version_5(Context context, const proto::Membership& membership) {
  const std::string leader =
      format_address(context.cluster.get_cluster_group().get_presumed_leader());
  if (std::ranges::none_of(membership.services(), [&](const proto::Membership::Service& service) {
        return service.is_up() && service.registration().raft_address() == leader &&
               service.version().newest_format_version() >= kFormatVersion5;
      })) {
    co_return false;
  }
  const Result<MoveSurvey> survey =
      co_await survey_moves(context.cluster, context.cluster.get_group_layouts().size() - 1);
  co_return survey ? survey->get_required_format() >= kFormatVersion5
                   : has_error(survey, ErrorCode::kUnsupported);
}

// Fails if the reconciliation waits for a node that runs an earlier release.
Task<Status> check_node_releases(Context context) {
  const FormatVersion version = context.cluster.get_format_version();
  if (version == kFormatVersion3 || version >= kFormatVersion5) {
    co_return Status();
  }
  proto::GetMembershipRequest request;
  request.set_allows_unconfirmed_history(true);
  CO_ASSIGN_OR_RETURN(const proto::Membership membership,
                      co_await context.cluster.get_cluster_group().call(
                          methods::kGetMembership, request, context.get_retry_options()));
  const Status support = check_nodes_support_format(
      membership, version < kFormatVersion3 ? kFormatVersion3 : kFormatVersion5,
      DownNodePolicy::kIgnore);
  if (has_error(support, ErrorCode::kConflict) &&
      (version < kFormatVersion3 || co_await needs_format_version_5(context, membership))) {
    co_return make_error(ErrorCode::kConflict, "{}. The recovery then finishes by itself",
                         support.error().message);
  }
  co_return Status();
}

// Fails if a reconciliation of at least `generation` can never finish.
Task<Result<bool>> is_reconciling(Context context, uint32_t generation = 0) {
  CO_ASSIGN_OR_RETURN(const proto::HistoryStatus history,
                      co_await context.cluster.get_cluster_group().call(
                          methods::kGetHistoryStatus, {}, context.get_retry_options()));
  if (history.state() == proto::HistoryStatus::STATE_ROLLED_BACK &&
      history.phase() == proto::RECOVERY_PHASE_RECONCILING &&
      raft::get_generation(history.position()) >= generation) {
    co_return make_error(ErrorCode::kConflict,
                         "storage node {} has seen another recovery in generation {}: repeat the "
                         "restore, or 'caldera metadata force-quorum'",
                         history.witness(), raft::get_generation(history.witness_position()));
  }
  co_return history.phase() == proto::RECOVERY_PHASE_RECONCILING;
}

// A shard may find its witnesses only through the recovered cluster group.
Task<Status> check_omitted_shards(Context context, const RecoveryPlan& plan) {
  const HistorySurvey::States states = co_await context.cluster.get_history_survey().load_states();
  for (ShardId shard(1); shard.value < states.size(); shard = shard + 1) {
    if (states[shard.value] == proto::HistoryStatus::STATE_ROLLED_BACK &&
        std::ranges::count(plan.groups, shard, &RecoveredGroup::id) == 0) {
      co_return make_error(
          ErrorCode::kConflict,
          "the recovery is unfinished, because shard {} was rolled back too: start "
          "its nodes on their current disks, or repeat this command to give up "
          "its later changes",
          shard);
    }
  }
  co_return Status();
}

// Until the new leader has reached them, the replicas of the earlier generation may still answer.
Task<Status> wait_until_reconciled(Context context, const RecoveryPlan& plan) {
  const uint32_t generation = plan.request.generation();
  const auto is_renewed = [&](const proto::GroupLayout& layout) {
    return raft::get_generation(layout.layout_version()) >= generation;
  };
  while (get_time() < context.deadline) {
    CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
    if (std::ranges::any_of(context.cluster.get_group_layouts(), is_renewed)) {
      CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await is_reconciling(context, generation));
      if (!is_unfinished) {
        co_return Status();
      }
      CO_RETURN_IF_ERROR(co_await check_omitted_shards(context, plan));
      CO_RETURN_IF_ERROR(co_await check_node_releases(context));
    }
    co_await sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "generation {} has started, but does not serve yet: see 'caldera status'",
                       generation);
}

// The cluster group comes last. It records the generation, which has no effect until then.
Task<Status> recover_groups(Context context, const RecoveryPlan& plan, Future<Status>& outcome) {
  TaskScope renewals;
  for (const RecoveredGroup& group : std::views::reverse(plan.groups)) {
    CO_ASSIGN_OR_RETURN(const Address node, parse_address(group.address));
    CO_RETURN_IF_ERROR(co_await start_generation(context, plan, group, node));
    renewals.spawn(renew_generation(context, group.id, node, plan.request.generation(), outcome));
  }
  if (!plan.request.replaces_cluster_group()) {
    CO_RETURN_IF_ERROR(co_await context.cluster.get_cluster_group().call(
        methods::kBeginRecovery, plan.request, context.get_retry_options()));
  }
  co_return co_await wait_until_reconciled(context, plan);
}

// After the suspension, a node that lacks an unreported fragment counts as an old copy of its disk.
Task<Status> wait_until_losses_reported(Context context) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
    std::vector<std::string> names;
    for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
      if (node.is_reconciling()) {
        names.push_back(node.info().name());
      }
    }
    if (names.empty()) {
      co_return Status();
    }
    if (get_time() + 2 * kReportPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "reclamation stays suspended, because these storage nodes have not "
                           "compared their disks with every shard yet: {}. Repeat the command when "
                           "'caldera status' shows them as up, or stop them",
                           format_name_list(names));
    }
    co_await sleep_for(kReportPollInterval);
  }
}

Task<> store_outcome(Task<Status> task, Future<Status>& outcome) {
  outcome.set_value(co_await task);
}

}  // namespace

Task<Status> execute_recovery(Context context, RecoveryPlan plan) {
  if (plan.groups.empty()) {
    co_return Status();
  }
  std::vector<Task<Status>> reservations;
  reservations.reserve(plan.running_nodes.size());
  for (const std::string& address : plan.running_nodes) {
    reservations.push_back(reserve_generation(context, address, plan.request.generation()));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(reservations)));
  Future<Status> outcome;
  TaskScope tasks;
  tasks.spawn(store_outcome(recover_groups(context, plan, outcome), outcome));
  co_return co_await outcome.wait();
}

Task<Status> resume_reclamation(Context context) {
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  // By group. They keep a delayed request from ending the suspension of a later recovery.
  std::vector<uint64_t> positions(context.cluster.get_group_layouts().size());
  bool is_suspended = false;
  for (ShardId group; group.value < positions.size(); group = group + 1) {
    CO_ASSIGN_OR_RETURN(const proto::HistoryStatus history,
                        co_await context.cluster.call_group(group, methods::kGetHistoryStatus, {},
                                                            context.get_retry_options()));
    positions[group.value] = history.position();
    is_suspended |= history.phase() != proto::RECOVERY_PHASE_NONE;
  }
  CO_ASSIGN_OR_RETURN(const bool is_unfinished, co_await is_reconciling(context));
  if (is_unfinished) {
    co_return make_error(ErrorCode::kConflict, "the recovery is unfinished: see 'caldera status'");
  }
  if (context.cluster.get_format_version() < kFormatVersion2) {
    co_return Status();
  }
  if (is_suspended) {
    CO_RETURN_IF_ERROR(co_await wait_until_losses_reported(context));
  }
  proto::ChangeHistoryRequest change =
      make_phase_change(proto::RECOVERY_PHASE_SUSPENDED, proto::RECOVERY_PHASE_NONE);
  for (ShardId shard(1); shard.value < positions.size(); shard = shard + 1) {
    change.mutable_phase_change()->set_observed_position(positions[shard.value]);
    CO_RETURN_IF_ERROR(co_await context.cluster.call_shard(shard, methods::kChangeShardHistory,
                                                           change, context.get_retry_options()));
  }
  change.mutable_phase_change()->set_observed_position(positions.front());
  CO_RETURN_IF_ERROR(co_await context.cluster.get_cluster_group().call(
      methods::kChangeClusterHistory, change, context.get_retry_options()));
  co_return Status();
}

}  // namespace caldera::management
