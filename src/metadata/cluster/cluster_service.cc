#include "metadata/cluster/cluster_service.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "metadata/cluster/copyset_keeper.h"
#include "metadata/cluster/disk_substitution.h"
#include "metadata/cluster/duplicate_repair.h"
#include "metadata/cluster/format_support.h"
#include "metadata/cluster/gateway_peers.h"
#include "metadata/cluster/group_availability.h"
#include "metadata/cluster/leader_announcer.h"
#include "metadata/cluster/live_data_monitor.h"
#include "metadata/cluster/load_balancer.h"
#include "metadata/cluster/node_retirement.h"
#include "metadata/cluster/operation_executor.h"
#include "metadata/cluster/rebalance_supervisor.h"
#include "metadata/cluster/recovery_executor.h"
#include "metadata/cluster/registry_capacity.h"
#include "metadata/cluster/schedule_executor.h"
#include "metadata/cluster/service_role.h"
#include "metadata/cluster/shard_remover.h"
#include "metadata/cluster/token_requests.h"
#include "metadata/cluster/trash.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/api_token_methods.h"
#include "protocol/backup_job_methods.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "protocol/idempotency_methods.h"
#include "protocol/request_id.h"
#include "protocol/snapshot_set_methods.h"
#include "protocol/storage_methods.h"
#include "protocol/trash_methods.h"
#include "protocol/unwitnessed_changes.h"
#include "protocol/volume_group_methods.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"
#include "rpc/revocation_list.h"
#include "runtime/semaphore.h"

namespace caldera {
namespace {

using Command = proto::ClusterCommand;
using Service = proto::ServiceHeartbeatRequest;

constexpr size_t kClusterUuidSize = 16;

// A handler waits this long for an operation, and then lets the caller ask again.
constexpr Duration kOperationWaitTimeout = 900ms;

constexpr Duration kDiskProbeTimeout = 300ms;

// In each liveness interval. Every writer reloads all storage nodes from a new leader, and hundreds
// of such responses at once would delay its heartbeats beyond the election timeout.
constexpr size_t kMaxViewReloadCount = 24;

// The confirmation of the history, `status` and a recovery need these.
constexpr std::array kUnguardedMethods{methods::kBeginRecovery.id, methods::kGetClusterView.id,
                                       methods::kGetMembership.id, methods::kRegisterStorageNode.id,
                                       methods::kStorageHeartbeat.id};

// Removes the version from `request`, which may then be replicated. Fails with kPermissionDenied if
// the node does not support the active format.
template <typename Request>
Result<proto::NodeVersion> take_version(Request& request, const ClusterState& state) {
  proto::NodeVersion version = request.version();
  request.clear_version();
  if (version.newest_format_version() < state.format_version) {
    return make_error(ErrorCode::kPermissionDenied,
                      "node '{}' runs release {:?}, which does not support the active format "
                      "version {}: install a newer release",
                      request.name(), version.release(), state.format_version);
  }
  return version;
}

// The checks that are not part of the replicated command.
Status check_registration(const NodeRegistry& registry, const MembershipMonitor& monitor,
                          const proto::RegisterStorageNodeRequest& request) {
  const proto::StorageNodeRecord* const known = registry.find_disk(request.disk_uuid());
  if (known != nullptr && known->registration().address() != request.address() &&
      monitor.is_storage_node_up(NodeId(known->id()))) {
    return make_error(ErrorCode::kConflict,
                      "storage node '{}' at {} is still up with this disk, or with a copy of it",
                      known->registration().name(), known->registration().address());
  }
  return registry.validate_new_domains(request);
}

// Fails if the node that has the name of `request` still serves another disk at the same address.
// The sender of such a request has exited.
Task<Status> check_not_outdated(ClusterContext context, proto::RegisterStorageNodeRequest request) {
  const auto* const current = context.get_state().nodes.find_storage_node(request.name());
  if (current == nullptr || current->registration().disk_uuid() == request.disk_uuid() ||
      current->registration().address() != request.address()) {
    co_return Status();
  }
  if (co_await context.cluster.call_node(NodeId(current->id()), methods::kVerify, {}, {},
                                         {.timeout = kDiskProbeTimeout})) {
    co_return make_error(ErrorCode::kConflict, "storage node '{}' at {} is running on another disk",
                         request.name(), request.address());
  }
  co_return Status();
}

void add_group_layouts(const ClusterState& state, proto::Membership& membership) {
  *membership.add_groups() = state.cluster_group;
  membership.mutable_groups()->Add(state.shards.begin(), state.shards.end());
  for (const ShardId shard : state.directory.get_removed_shards()) {
    membership.add_removed_shards(shard.value);
  }
}

void add_metadata_maintenance(const NodeRegistry& registry, proto::Membership& membership) {
  const int64_t time = get_wall_time().time_since_epoch() / 1s;
  const std::map<std::string, int64_t> end_times = registry.get_metadata_maintenance();
  for (proto::Membership::Service& service : *membership.mutable_services()) {
    const auto entry = end_times.find(service.registration().name());
    if (service.registration().role() == Service::ROLE_METADATA && entry != end_times.end() &&
        entry->second > time) {
      service.set_maintenance_end_time(entry->second);
    }
  }
}

// Returns the identifier that the disk of `request` has stored, if `state` has it for that disk and
// the registration keeps it. Otherwise returns 0.
NodeId find_stored_node(const proto::RegisterStorageNodeRequest& request,
                        const ClusterState& state) {
  const proto::StorageNodeRecord* const known = state.nodes.find_disk(request.disk_uuid());
  if (known == nullptr || known->id() != request.stored_node() ||
      request.stored_cluster_uuid() != state.cluster_uuid ||
      (known->is_replaced() && known->state() == proto::NODE_STATE_RETIRED)) {
    return {};
  }
  return NodeId(known->id());
}

// Passes `request` to `propose`. Until the state machine checks its AssumedNodes, this does, and
// `mutex` keeps another such request from taking effect in between.
template <typename Request, typename Function>
Task<Result<proto::Empty>> propose_with_assumed_nodes(ClusterContext context,
                                                      std::shared_ptr<Semaphore> mutex,
                                                      Request request, Function propose) {
  const Semaphore::Permit permit = co_await mutex->acquire();
  CO_RETURN_IF_ERROR(co_await context.group.read_barrier());
  request.mutable_assumed_nodes()->set_time(get_wall_time().time_since_epoch() / 1s);
  if (const ClusterState& state = context.get_state(); state.format_version < kFormatVersion3) {
    CO_RETURN_IF_ERROR(state.nodes.check_assumed_nodes(request.assumed_nodes(), request.names()));
  }
  co_return co_await propose(std::move(request));
}

// Fails with kBusy at `deadline`.
Task<Status> wait_until_operation_witnessed(ClusterContext context, std::string request_id,
                                            Instant deadline) {
  const Status status = co_await wait_until_changes_witnessed(
      context.cluster, context.get_state().directory.list_unwitnessed_changes(request_id),
      {.deadline = deadline});
  if (status || has_error(status, kRequestExpired)) {
    co_return status;
  }
  co_return make_error(
      ErrorCode::kBusy,
      "the operation is applied, and waits for the storage nodes: see 'caldera status'");
}

// Sets the shard of a creation if one that it would get by default is down. It would otherwise wait
// for that shard, and keep its names locked.
Task<> avoid_unavailable_shards(ClusterContext context, proto::ChangeVolumesRequest& request) {
  const ClusterState& state = context.get_state();
  std::vector<ShardId> shards = list_active_shards(state);
  if (request.shard() != 0 || shards.size() < 2 ||
      state.directory.get_operations().contains(request.request_id()) ||
      state.directory.find_outcome(request.request_id()) != nullptr) {
    co_return;
  }
  ShardId filling_shard;
  const std::vector<ShardId> selection = state.directory.select_shards(
      request, state.shards.size(), context.options.max_shard_imbalance, filling_shard);
  const std::set<ShardId> default_shards(selection.begin(), selection.end());
  const std::vector<ShardId> probed_shards(default_shards.begin(), default_shards.end());
  std::erase_if(shards, [&](ShardId shard) { return default_shards.contains(shard); });
  std::vector<ShardId> candidates = co_await list_available_shards(context.cluster, probed_shards);
  if (candidates.size() == probed_shards.size()) {
    co_return;
  }
  if (candidates.empty()) {
    candidates = co_await list_available_shards(context.cluster, std::move(shards));
  }
  if (!candidates.empty()) {
    const VolumeDirectory& directory = context.get_state().directory;
    request.set_shard(std::ranges::min(candidates, {}, [&](ShardId shard) {
                        return directory.count_volumes(shard);
                      }).value);
  }
}

}  // namespace

template <typename Response>
Task<Result<Response>> ClusterService::guard_request(uint16_t method,
                                                     Task<Result<Response>> handler) {
  if (std::ranges::count(kUnguardedMethods, method) != 0) {
    co_return co_await handler;
  }
  CO_RETURN_IF_ERROR(get_monitor());
  CO_RETURN_IF_ERROR(history_->check_current());
  CO_ASSIGN_OR_RETURN(Response response, co_await handler);
  // Only the changes have an empty response.
  if constexpr (std::same_as<Response, proto::Empty>) {
    if (!get_monitor()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the cluster group changed its leader before its witnesses answered");
    }
    CO_RETURN_IF_ERROR(co_await history_->wait_until_change_witnessed());
  }
  co_return response;
}

ClusterService::ClusterService(ClusterContext context, rpc::Server& server,
                               uint32_t initial_shard_count)
    : context_(context), initial_shard_count_(initial_shard_count) {
  const auto add_handler = [&]<typename Method>(Method method, auto function) {
    server.handle(method, [this, method, function](typename Method::Request request) {
      return guard_request(method.id, (this->*function)(std::move(request)));
    });
  };
  add_handler(rpc::Method<proto::GetClusterViewRequest, EncodedView>{methods::kGetClusterView.id},
              &ClusterService::get_cluster_view);
  add_handler(methods::kRegisterStorageNode, &ClusterService::register_storage_node);
  add_handler(methods::kStorageHeartbeat, &ClusterService::record_storage_heartbeat);
  server.handle(methods::kServiceHeartbeat, [this](rpc::Received<Service> request) {
    return record_service_heartbeat(std::move(request.body), request.caller_role);
  });
  add_handler(methods::kRevokeCredentials, &ClusterService::revoke_credentials);
  add_handler(methods::kGetMembership, &ClusterService::get_membership);
  add_handler(methods::kRemoveNodes, &ClusterService::remove_nodes<false>);
  add_handler(methods::kRemoveNodesWithSources, &ClusterService::remove_nodes<true>);
  add_handler(methods::kSetSchedule, &ClusterService::set_schedule);
  add_handler(methods::kListSchedules, &ClusterService::list_schedules);
  add_handler(methods::kPollBackups, &ClusterService::poll_backups);
  add_handler(methods::kGetBackupActivity, &ClusterService::get_backup_activity);
  add_handler(methods::kListVolumeGroups, &ClusterService::list_volume_groups);
  add_handler(methods::kFindTrashNames, &ClusterService::find_trash_names);
  add_handler(methods::kFindVolumes, &ClusterService::find_volumes);
  add_handler(methods::kChangeVolumes, &ClusterService::change_volumes);
  add_handler(methods::kReserveRequestIndex, &ClusterService::reserve_request_index);
  add_handler(methods::kCreateApiToken, &ClusterService::create_api_token);
  add_handler(methods::kRevokeApiToken, &ClusterService::revoke_api_token);
  add_handler(methods::kListApiTokens, &ClusterService::list_api_tokens);
  add_handler(methods::kRecordAttempt, &ClusterService::record_attempt);
  add_handler(methods::kActivateClusterFormat, &ClusterService::activate_format);
  server.handle(methods::kGetLastMove, [this](proto::GetLastMoveRequest request) {
    return move_gate_.get_last_move(std::move(request));
  });

  server.handle(methods::kRemoveShard, [this](proto::RemoveShardRequest request) {
    return guard_request(methods::kRemoveShard.id, move_gate_.remove_shard(std::move(request)));
  });

  // These requests are proposed unchanged, as the field of a command that `get_field` returns.
  const auto add_command = [&]<typename Method>(Method method, auto get_field) {
    server.handle(method, [this, method, get_field](typename Method::Request request) {
      Command command;
      if constexpr (requires { request.request_id(); }) {
        command.set_request_id(request.request_id());
      }
      *(command.*get_field)() = std::move(request);
      return guard_request(method.id, propose_command(std::move(command)));
    });
  };
  add_command(methods::kCancelDrain, &Command::mutable_cancel_drain);
  add_command(methods::kSetRebalance, &Command::mutable_set_rebalance);
  add_command(methods::kSetGroupLayouts, &Command::mutable_set_group_layouts);
  add_command(methods::kBeginRecovery, &Command::mutable_begin_recovery);
  add_command(methods::kChangeClusterHistory, &Command::mutable_change_history);
  add_command(methods::kSettleGroup, &Command::mutable_settle_group);
  add_command(methods::kSetVolumeGroup, &Command::mutable_set_volume_group);
  add_command(methods::kDeleteSchedule, &Command::mutable_delete_schedule);

  const auto mutex = std::make_shared<Semaphore>(1);
  const auto add_node_change = [&]<typename Method>(Method method, auto propose) {
    server.handle(method, [this, method, mutex, propose](typename Method::Request request) {
      return guard_request(
          method.id, propose_with_assumed_nodes(context_, mutex, std::move(request), propose));
    });
  };
  add_node_change(methods::kSetMaintenance,
                  std::bind_front(&ClusterService::set_maintenance, this));
  add_node_change(methods::kDrainNodes, [this](proto::DrainNodesRequest request) {
    Command command;
    command.set_request_id(request.request_id());
    *command.mutable_drain_nodes() = std::move(request);
    return propose_command(std::move(command));
  });

  tasks_.spawn(follow_leadership());
}

Task<> ClusterService::follow_leadership() {
  while (true) {
    TaskScope term_tasks;
    if (context_.group.is_leader()) {
      term_tasks.spawn(lead_term());
    }
    co_await context_.group.wait_for_leadership_change();
  }
}

Task<> ClusterService::lead_term() {
  const uint64_t term = context_.group.get_term();
  while (!context_.get_state().is_bootstrapped()) {
    if (const Status status = co_await bootstrap_cluster(); !status) {
      log_warning("cluster bootstrap will be retried", {{"error", status.error()}});
      co_await sleep_for(context_.options.liveness_interval);
    }
  }
  const ScopeExit reset_monitor([this] {
    monitor_.reset();
    history_.reset();
    full_view_.reset();
  });
  history_.emplace(context_);
  monitor_.emplace(context_.options, term);
  monitor_term_ = term;
  for (const auto& [id, node] : context_.cluster.get_storage_nodes()) {
    monitor_->inherit_storage_node(node.info);
  }
  monitor_->synchronize_registry(context_.get_state().nodes);

  TaskScope tasks;
  tasks.spawn(run_background_work());
  tasks.spawn(execute_recoveries(context_, *history_));
  // `status` and a recovery must also find a leader that has halted.
  TaskScope announcements;
  announcements.spawn(announce_leadership(context_, *history_));
  while (true) {
    co_await sleep_for(context_.options.liveness_interval);
    monitor_->advance_time();
    view_reload_count_ = 0;
    full_view_.reset();
    if (!history_->check_not_rolled_back()) {
      tasks.cancel_all();
    }
  }
}

// An old state would repeat deletions and drains that have since been cancelled.
Task<> ClusterService::run_background_work() {
  while (!history_->check_current()) {
    co_await context_.machine.wait_for_change(get_time() + context_.options.liveness_interval);
  }
  backups_.emplace(context_);
  const ScopeExit reset_backups([this] { backups_.reset(); });
  TaskScope tasks;
  tasks.spawn(supervise_rebalances(context_));
  tasks.spawn(monitor_live_data(context_, live_bytes_, uncounted_bytes_));
  tasks.spawn(execute_volume_operations(context_));
  tasks.spawn(execute_snapshot_schedules(context_));
  tasks.spawn(delete_expired_volumes(context_));
  tasks.spawn(repair_duplicate_volumes(context_));
  tasks.spawn(empty_removed_shards(context_));
  tasks.spawn(balance_load(context_));
  tasks.spawn(retire_nodes_in_shards(context_));
  tasks.spawn(log_substitutions());
  tasks.spawn(store_copysets(context_));
  co_await tasks.join();
}

// The disks then stay unconfirmed when all metadata nodes restart.
Task<> ClusterService::log_substitutions() {
  while (true) {
    std::optional<Command> command;
    if (const auto monitor = get_monitor()) {
      command = (*monitor)->find_unlogged_substitution(context_.get_state().format_version);
    }
    if (!command || !co_await propose_command(*std::move(command))) {
      co_await sleep_for(context_.options.heartbeat_interval);
    }
  }
}

Task<Status> ClusterService::log_substitution(NodeId node) {
  CO_RETURN_IF_ERROR(get_monitor());
  // At format version 1 the command would advance a history that may have been rolled back.
  if (context_.get_state().format_version >= kFormatVersion2 || history_->check_current()) {
    CO_RETURN_IF_ERROR(co_await propose_command(
        make_substitution_command(node, get_wall_time().time_since_epoch() / 1s)));
  }
  co_return Status();
}

Task<Status> ClusterService::bootstrap_cluster() {
  std::array<std::byte, kClusterUuidSize> uuid{};
  context_.cluster.get_runtime().random.generate_secret(uuid);
  Command command;
  command.mutable_bootstrap()->set_cluster_uuid(std::string(to_string_view(uuid)));
  command.mutable_bootstrap()->set_shard_count(initial_shard_count_);
  command.mutable_bootstrap()->set_format_version(context_.options.initial_format_version);
  for (const raft::MemberStatus& member : context_.group.get_status().members) {
    command.mutable_bootstrap()->add_replica_addresses(format_address(member.address));
  }
  return propose_cluster_command(context_.group, std::move(command));
}

Result<MembershipMonitor*> ClusterService::get_monitor() {
  if (!context_.group.is_leader() || !monitor_ || monitor_term_ != context_.group.get_term()) {
    return std::unexpected(context_.group.make_not_leader_error());
  }
  RETURN_IF_ERROR(history_->check_not_replaced());
  const uint64_t change_count = context_.machine.get_membership_change_count();
  const std::span<const NodeId> changed_nodes = context_.machine.get_changed_nodes();
  if (std::exchange(synchronized_change_count_, change_count) != change_count) {
    monitor_->synchronize_registry(context_.get_state().nodes);
  } else if (synchronized_node_count_ != changed_nodes.size()) {
    monitor_->synchronize_nodes(context_.get_state().nodes,
                                changed_nodes.subspan(synchronized_node_count_));
  }
  synchronized_node_count_ = changed_nodes.size();
  return &*monitor_;
}

Task<Result<MembershipMonitor*>> ClusterService::confirm_leadership() {
  CO_RETURN_IF_ERROR(co_await context_.group.read_barrier());
  co_return get_monitor();
}

Task<Result<proto::Empty>> ClusterService::propose_command(Command command) {
  CO_RETURN_IF_ERROR(co_await propose_cluster_command(context_.group, std::move(command)));
  co_return proto::Empty();
}

Task<Result<ClusterService::EncodedView>> ClusterService::get_cluster_view(
    proto::GetClusterViewRequest request) {
  const uint64_t known_term = request.known_version().term();
  if (!request.allows_stale_view() || known_term != context_.group.get_term()) {
    CO_RETURN_IF_ERROR(co_await context_.group.read_barrier());
  }
  CO_ASSIGN_OR_RETURN(const MembershipMonitor* const monitor, get_monitor());
  if (request.include_storage_nodes() && known_term != 0 && known_term != monitor_term_ &&
      ++view_reload_count_ > kMaxViewReloadCount) {
    co_return make_error(ErrorCode::kBusy, "over {} clients are reloading the view in term {}",
                         kMaxViewReloadCount, monitor_term_);
  }
  proto::ClusterView view;
  // The layouts change only with the replicated state.
  if (!monitor->is_synchronized_in(request.known_version())) {
    const auto& shards = context_.get_state().shards;
    view.mutable_shards()->Add(shards.begin(), shards.end());
    *view.mutable_cluster_group() = context_.get_state().cluster_group;
    view.set_cluster_uuid(context_.get_state().cluster_uuid);
    *view.mutable_revocations() = rpc::encode_revocations(context_.get_state().revocations);
  }
  view.set_format_version(context_.get_state().format_version);
  EncodedView encoded;
  if (request.include_storage_nodes() && request.allows_stale_view() &&
      known_term != monitor_term_ && monitor->get_retry_jitter() > 0s) {
    // Hundreds of clients load all nodes from a new leader. They share one encoding, which includes
    // its version, so their next delta has the changes since.
    if (!full_view_) {
      proto::ClusterView nodes;
      monitor->fill_view(request, nodes);
      CALDERA_ASSERT(full_view_.emplace().ParseFromString(nodes.SerializeAsString()));
    }
    encoded = *full_view_;
  } else {
    monitor->fill_view(request, view);
  }
  if (request.has_copyset_checksum() &&
      request.copyset_checksum() != context_.get_state().copyset_checksum) {
    view.set_copysets(context_.get_state().copysets);
  }
  view.set_live_bytes(live_bytes_);
  view.set_uncounted_bytes(uncounted_bytes_);
  view.set_is_unused(!context_.machine.has_had_volume());
  view.set_is_unconfirmed(!history_->check_current());
  CALDERA_ASSERT(encoded.MergeFromString(view.SerializeAsString()));
  co_return encoded;
}

Task<Result<proto::RegisterStorageNodeResponse>> ClusterService::register_storage_node(
    proto::RegisterStorageNodeRequest request) {
  // A new leader may not have applied the previous disk's registration yet.
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  const bool is_original = co_await is_returning_original(context_, request);
  CO_RETURN_IF_ERROR(co_await check_not_outdated(context_, request));
  CO_ASSIGN_OR_RETURN(MembershipMonitor * monitor, get_monitor());
  // admit_disk() removes a known identifier from `request`.
  const NodeId stored_node = find_stored_node(request, context_.get_state());
  CO_RETURN_IF_ERROR(history_->admit_disk(request));
  // This error ends the node, so a disk of another cluster must not get it.
  CO_ASSIGN_OR_RETURN(const proto::NodeVersion version,
                      take_version(request, context_.get_state()));
  const NodeRegistry& registry = context_.get_state().nodes;
  CO_RETURN_IF_ERROR(check_registration(registry, *monitor, request));
  CO_RETURN_IF_ERROR(check_registry_capacity(registry, request));
  const bool is_provisional = is_file_copy(registry, request) ||
                              (registry.replaces_disk(request, stored_node) && !is_original);
  // A disk that knows its identifier accepts fragments as soon as the registration commits.
  if (is_provisional && stored_node != NodeId()) {
    CO_RETURN_IF_ERROR(co_await log_substitution(stored_node));
  }
  Command command;
  *command.mutable_register_storage_node() = request;
  CO_RETURN_IF_ERROR(co_await propose_command(std::move(command)));
  CO_ASSIGN_OR_RETURN(monitor, get_monitor());
  const ClusterState& state = context_.get_state();
  if (state.nodes.find_storage_node(request.name()) == nullptr) {
    co_return make_error(ErrorCode::kBusy, "storage node '{}' was removed", request.name());
  }
  const proto::StorageNodeRecord& record = *state.nodes.find_storage_node(request.name());
  if (record.registration().disk_uuid() != request.disk_uuid()) {
    co_return make_error(ErrorCode::kConflict, "two disks are registering as storage node '{}'",
                         request.name());
  }
  proto::StorageHeartbeatRequest heartbeat;
  heartbeat.set_node(record.id());
  heartbeat.set_incarnation(context_.cluster.get_runtime().random());
  *heartbeat.mutable_space() = request.space();
  *heartbeat.mutable_version() = version;
  monitor->record_registration(heartbeat, is_provisional);
  proto::RegisterStorageNodeResponse response;
  response.set_incarnation(heartbeat.incarnation());
  response.set_node(record.id());
  response.set_generation(state.generation);
  response.set_cluster_uuid(state.cluster_uuid);
  response.set_format_version(state.format_version);
  response.set_is_substitute(is_provisional || record.substitution_time() != 0);
  // Any other disk needs the response, and repeats its request if this fails.
  if (is_provisional && stored_node != NodeId(response.node())) {
    CO_RETURN_IF_ERROR(co_await log_substitution(NodeId(response.node())));
  }
  co_return response;
}

Task<Result<proto::Empty>> ClusterService::record_storage_heartbeat(
    proto::StorageHeartbeatRequest request) {
  CO_ASSIGN_OR_RETURN(MembershipMonitor* const monitor, get_monitor());
  if (request.cluster_uuid() != context_.get_state().cluster_uuid) {
    co_return make_error(ErrorCode::kNotFound,
                         "storage node {} has registered with another cluster", request.node());
  }
  if (request.generation() < context_.get_state().generation) {
    co_return make_error(ErrorCode::kNotFound,
                         "the metadata has been recovered since generation {}",
                         request.generation());
  }
  if (monitor->record_storage_heartbeat(request)) {
    co_return proto::Empty();
  }
  // A deposed leader may not know a node that has registered with its successor.
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  co_return make_error(ErrorCode::kNotFound,
                       "storage node {} is unknown, was replaced or has registered again",
                       request.node());
}

Task<Result<rpc::Reply<proto::ServiceHeartbeatResponse>>> ClusterService::record_service_heartbeat(
    Service request, Role caller_role) {
  CO_RETURN_IF_ERROR(check_service_role(request, caller_role));
  heartbeat_senders_.record_heartbeat(request, caller_role);
  CO_ASSIGN_OR_RETURN(const proto::NodeVersion version,
                      take_version(request, context_.get_state()));
  const std::vector<uint32_t> unreachable_nodes(request.unreachable_nodes().begin(),
                                                request.unreachable_nodes().end());
  request.clear_unreachable_nodes();
  const uint64_t write_rate = request.write_rate();
  request.clear_write_rate();
  CO_ASSIGN_OR_RETURN(MembershipMonitor * monitor, get_monitor());
  if (!monitor->record_service_heartbeat(request, version, unreachable_nodes, write_rate)) {
    CO_RETURN_IF_ERROR(check_registry_capacity(context_.get_state().nodes, request));
    Command command;
    *command.mutable_register_service() = request;
    CO_RETURN_IF_ERROR(co_await propose_command(std::move(command)));
    CO_ASSIGN_OR_RETURN(monitor, get_monitor());
    monitor->record_service_heartbeat(request, version, unreachable_nodes, write_rate);
  }
  rpc::Reply<proto::ServiceHeartbeatResponse> reply{
      list_gateway_peers(context_.get_state().nodes, *monitor, request)};
  reply.body.set_total_write_rate(monitor->get_total_write_rate());
  co_return reply;
}

Task<Result<proto::Membership>> ClusterService::get_membership(
    proto::GetMembershipRequest request) {
  CO_ASSIGN_OR_RETURN(const MembershipMonitor* const monitor, co_await confirm_leadership());
  if (!request.allows_unconfirmed_history()) {
    CO_RETURN_IF_ERROR(history_->check_current());
  }
  proto::Membership membership = monitor->make_membership(request);
  const VolumeDirectory& directory = context_.get_state().directory;
  membership.set_volume_count(directory.get_volumes().size() -
                              std::ranges::distance(directory.get_trashed_volumes()));
  const ClusterState& state = context_.get_state();
  add_group_layouts(state, membership);
  add_metadata_maintenance(state.nodes, membership);
  // The commands of release 0.4.0 would report these links as cut.
  if (state.format_version >= kFormatVersion5) {
    monitor->add_untested_links(membership);
  }
  membership.set_format_version(state.format_version);
  co_return membership;
}

Task<Result<proto::Empty>> ClusterService::activate_format(proto::ActivateFormatRequest request) {
  CO_ASSIGN_OR_RETURN(const MembershipMonitor* const monitor, co_await confirm_leadership());
  if (request.format_version() <= context_.get_state().format_version) {
    co_return proto::Empty();
  }
  proto::Membership membership = monitor->make_membership();
  add_group_layouts(context_.get_state(), membership);
  CO_RETURN_IF_ERROR(check_nodes_support_format(membership, request.format_version()));
  Command command;
  *command.mutable_activate_format() = std::move(request);
  co_return co_await propose_command(std::move(command));
}

Task<Result<proto::Empty>> ClusterService::revoke_credentials(rpc::proto::RevocationList request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  CO_RETURN_IF_ERROR(
      require_format_version(context_.get_state().format_version, kFormatVersion2, "a revocation"));
  Command command;
  *command.mutable_revoke_credentials() = std::move(request);
  co_return co_await propose_command(std::move(command));
}

Result<proto::HistoryStatus> ClusterService::get_history_status() {
  RETURN_IF_ERROR(get_monitor());
  return history_->get_status();
}

Task<Result<proto::Empty>> ClusterService::set_maintenance(proto::SetMaintenanceRequest request) {
  // A replica of release 0.3.0 would apply the rest of a command that this one rejects.
  if (!request.metadata_names().empty()) {
    CO_RETURN_IF_ERROR(require_format_version(context_.get_state().format_version, kFormatVersion4,
                                              "the maintenance of a metadata node"));
    // Callers know one name for each address.
    const NodeRegistry& nodes = context_.get_state().nodes;
    nodes.add_metadata_aliases(*request.mutable_metadata_names());
    if (request.has_assumed_nodes()) {
      nodes.add_metadata_aliases(
          *request.mutable_assumed_nodes()->mutable_maintenance_metadata_names());
    }
  }
  Command command;
  command.set_request_id(request.request_id());
  *command.mutable_set_maintenance()->mutable_request() = std::move(request);
  command.mutable_set_maintenance()->set_time(get_wall_time().time_since_epoch() / 1s);
  co_return co_await propose_command(std::move(command));
}

template <bool kIgnoresSources>
Task<Result<proto::Empty>> ClusterService::remove_nodes(proto::RemoveNodesRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  // A later node may be running under a removed name.
  if (const auto* const outcome =
          context_.get_state().directory.find_outcome(request.request_id())) {
    CO_RETURN_IF_ERROR(from_item_status(*outcome));
    co_return proto::Empty();
  }
  CO_RETURN_IF_ERROR(
      co_await check_previous_disks_unneeded(context_, request.names(), kIgnoresSources));
  CO_ASSIGN_OR_RETURN(const MembershipMonitor* const monitor, co_await confirm_leadership());
  for (const std::string& name : request.names()) {
    // For a storage node that is not retired, the command fails with the more useful reason.
    const auto* const record = context_.get_state().nodes.find_storage_node(name);
    if (monitor->is_service_up({Service::ROLE_GATEWAY, name}) ||
        monitor->is_service_up({Service::ROLE_WORKER, name}) ||
        (record != nullptr && record->state() == proto::NODE_STATE_RETIRED &&
         monitor->is_storage_node_up(NodeId(record->id())))) {
      co_return make_error(ErrorCode::kConflict, "node '{}' is running: stop it first", name);
    }
  }
  // A retirement is irreversible, so it follows all checks.
  if constexpr (kIgnoresSources) {
    CO_RETURN_IF_ERROR(co_await retire_stopped_nodes(context_, request.names()));
  }
  Command command;
  command.set_request_id(request.request_id());
  *command.mutable_remove_nodes() = std::move(request);
  co_return co_await propose_command(std::move(command));
}

// The command makes the index higher than that of every request that has been sent.
Task<Result<proto::RequestIndex>> ClusterService::reserve_request_index(
    proto::ReserveRequestIndexRequest request) {
  if (request.has_command() && context_.options.record_command) {
    CO_RETURN_IF_ERROR(co_await context_.options.record_command(request.command()));
  }
  if (context_.get_state().format_version < kFormatVersion3) {
    CO_RETURN_IF_ERROR(co_await confirm_leadership());
    CO_RETURN_IF_ERROR(require_format_version(context_.get_state().format_version, kFormatVersion3,
                                              "a request index"));
  }
  Command command;
  command.mutable_reserve_request_index();
  CO_RETURN_IF_ERROR(co_await propose_command(std::move(command)));
  proto::RequestIndex response;
  response.set_index(context_.group.get_applied_index());
  co_return response;
}

Task<Result<proto::IdempotencyRecord>> ClusterService::record_attempt(
    proto::RecordAttemptRequest request) {
  Command command;
  *command.mutable_record_attempt() = request;
  CO_RETURN_IF_ERROR(co_await propose_command(std::move(command)));
  const IdempotencyTable& table = context_.get_state().idempotency_keys;
  const auto* const record =
      table.find_record(table.select_record_key(request, context_.get_state().format_version));
  if (record == nullptr || record->fingerprint() != request.fingerprint()) {
    co_return make_error(ErrorCode::kBusy, "idempotency key {:?} was evicted", request.key());
  }
  co_return *record;
}

Task<Result<proto::Empty>> ClusterService::create_api_token(proto::CreateApiTokenRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  CO_ASSIGN_OR_RETURN(Command command, co_await make_token_command(context_, std::move(request)));
  co_return co_await propose_command(std::move(command));
}

Task<Result<proto::Empty>> ClusterService::revoke_api_token(proto::RevokeApiTokenRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  CO_RETURN_IF_ERROR(
      require_format_version(context_.get_state().format_version, kFormatVersion4, "a token"));
  Command command;
  command.set_request_id(request.request_id());
  *command.mutable_revoke_api_token() = std::move(request);
  co_return co_await propose_command(std::move(command));
}

Task<Result<proto::ApiTokenList>> ClusterService::list_api_tokens(
    proto::ListApiTokensRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  co_return co_await list_unexpired_tokens(context_, std::move(request));
}

Task<Result<proto::Empty>> ClusterService::set_schedule(proto::SnapshotSchedule::Settings request) {
  CO_ASSIGN_OR_RETURN(const ClusterTime time, co_await read_cluster_time(context_));
  if (request.has_backup()) {
    CO_RETURN_IF_ERROR(require_format_version(context_.get_state().format_version, kFormatVersion4,
                                              "a schedule with a repository"));
  }
  CO_ASSIGN_OR_RETURN(Command command, make_set_schedule_command(request, time));
  co_return co_await propose_command(std::move(command));
}

Task<Result<proto::ScheduleList>> ClusterService::list_schedules(proto::Empty /*request*/) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  proto::ScheduleList list;
  for (const auto& [name, schedule] : context_.get_state().schedules.get_schedules()) {
    *list.add_schedules() = schedule;
  }
  co_return list;
}

Result<BackupCoordinator*> ClusterService::get_backup_coordinator() {
  if (!backups_) {
    return std::unexpected(context_.group.make_not_leader_error());
  }
  return &*backups_;
}

Task<Result<proto::PollBackupsResponse>> ClusterService::poll_backups(
    proto::PollBackupsRequest request) {
  CO_ASSIGN_OR_RETURN(BackupCoordinator* const coordinator, get_backup_coordinator());
  co_return coordinator->answer_poll(request);
}

Task<Result<proto::BackupActivity>> ClusterService::get_backup_activity(proto::Empty /*request*/) {
  CO_ASSIGN_OR_RETURN(const BackupCoordinator* const coordinator, get_backup_coordinator());
  co_return coordinator->get_activity();
}

Task<Result<proto::VolumeGroupList>> ClusterService::list_volume_groups(
    proto::FindVolumesRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  co_return context_.get_state().directory.list_groups(request);
}

Task<Result<proto::FindTrashNamesResponse>> ClusterService::find_trash_names(
    proto::FindTrashNamesRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  co_return caldera::find_trash_names(context_.get_state().directory, request);
}

Task<Result<proto::FindVolumesResponse>> ClusterService::find_volumes(
    proto::FindVolumesRequest request) {
  CO_RETURN_IF_ERROR(co_await confirm_leadership());
  const VolumeDirectory& directory = context_.get_state().directory;
  proto::FindVolumesResponse response;
  for (const std::string& name : request.names()) {
    if (directory.is_locked(name)) {
      co_return make_error(ErrorCode::kBusy, "another operation on volume '{}' is unfinished",
                           name);
    }
    const VolumeLocation location = directory.find_volume(name, request.request_index());
    *response.add_locations() = to_proto(location);
    response.add_request_shards(location.get_request_shard(request.request_index()).value);
  }
  co_return response;
}

Task<Result<proto::Empty>> ClusterService::change_volumes(proto::ChangeVolumesRequest request) {
  if (request.has_snapshot()) {
    CO_RETURN_IF_ERROR(get_monitor());
    CO_RETURN_IF_ERROR(require_format_version(context_.get_state().format_version, kFormatVersion2,
                                              "an atomic snapshot in several shards"));
  }
  if (request.rename().trash_seconds() != 0) {
    CO_RETURN_IF_ERROR(get_monitor());
    CO_RETURN_IF_ERROR(
        require_format_version(context_.get_state().format_version, kFormatVersion2, "the trash"));
    CO_ASSIGN_OR_RETURN(const ClusterTime time, co_await read_cluster_time(context_));
    assign_trash_name(request, time,
                      static_cast<uint32_t>(context_.cluster.get_runtime().random()));
  }
  if (request.has_rename() && request.rename().new_name().empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the new name of the volume is empty");
  }
  if (is_creation(request) && context_.get_state().format_version >= kFormatVersion4) {
    request.mutable_attributes()->set_created_at_ms(get_wall_time().time_since_epoch() / 1ms);
    request.mutable_attributes()->set_request_index(get_request_index(request.request_id()));
  }
  if (is_creation(request)) {
    co_await avoid_unavailable_shards(context_, request);
  }
  const std::string request_id = request.request_id();
  const Instant deadline = get_time() + kOperationWaitTimeout;
  if (!context_.get_state().directory.get_operations().contains(request_id)) {
    Command command;
    *command.mutable_begin_operation()->mutable_request() = std::move(request);
    command.mutable_begin_operation()->set_max_shard_imbalance(
        context_.options.max_shard_imbalance);
    if (command.begin_operation().request().has_move()) {
      CO_RETURN_IF_ERROR(co_await move_gate_.begin_move(std::move(command)));
    } else {
      CO_RETURN_IF_ERROR(co_await propose_command(std::move(command)));
    }
  }
  while (true) {
    if (const auto* const outcome = context_.get_state().directory.find_outcome(request_id)) {
      CO_RETURN_IF_ERROR(from_item_status(*outcome));
      CO_RETURN_IF_ERROR(co_await wait_until_operation_witnessed(context_, request_id, deadline));
      co_return proto::Empty();
    }
    CO_RETURN_IF_ERROR(get_monitor());
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kBusy, "the operation is recorded, and waits for a shard");
    }
    co_await context_.machine.wait_for_change(deadline);
  }
}

}  // namespace caldera
