#include "metadata/cluster/cluster_state.h"

#include "base/checksum.h"
#include "metadata/cluster/group_layouts.h"
#include "metadata/cluster/recovery_commands.h"
#include "protocol/request_id.h"
#include "protocol/volume_methods.h"
#include "rpc/revocation_list.h"

namespace caldera {
namespace {

using Command = proto::ClusterCommand;

Status bootstrap_cluster(ClusterState& state, const Command::Bootstrap& command) {
  if (!state.is_bootstrapped()) {
    RETURN_IF_ERROR(validate_shard_count(command.shard_count()));
    create_initial_layouts(state, command);
    state.cluster_uuid = command.cluster_uuid();
    state.format_version = std::max(command.format_version(), kFormatVersion1);
    // Requests name only a node's identifier. A disk that joins a cluster that blank metadata disks
    // have formed must not get the identifier that its address has in the real cluster.
    if (state.format_version >= kFormatVersion2) {
      constexpr uint32_t kMaxSkippedHostCount = 16'384;
      state.nodes.skip_host_ids(compute_checksum(to_bytes(state.cluster_uuid)) %
                                kMaxSkippedHostCount);
    }
  }
  return {};
}

Status revoke_credentials(ClusterState& state, Revocations revocations) {
  constexpr size_t kMaxRevocationCount = 16384;  // Every node loads the whole list.
  revocations.merge(state.revocations);
  if (revocations.serial_numbers.size() > kMaxRevocationCount) {
    return make_error(ErrorCode::kConflict,
                      "at most {} credentials can be revoked: replace the authority instead",
                      kMaxRevocationCount);
  }
  state.revocations = std::move(revocations);
  return {};
}

// Once a key has its response, its other attempts can change nothing in this group.
Status record_attempt(ClusterState& state, const proto::RecordAttemptRequest& request) {
  RETURN_IF_ERROR(state.idempotency_keys.record_attempt(request, state.format_version));
  const std::string key = state.idempotency_keys.select_record_key(request, state.format_version);
  const proto::IdempotencyRecord& record = *state.idempotency_keys.find_record(key);
  const std::string prefix(get_request_prefix(record.first_attempt()));
  if ((record.has_response() || request.closes_requests()) && record.is_repeated() &&
      !prefix.empty() && state.directory.find_outcome(prefix) == nullptr) {
    if (request.closes_requests() && state.directory.may_have_accepted_request(prefix)) {
      state.idempotency_keys.mark_request_accepted(key);
    }
    state.directory.add_outcome(prefix, {});
  }
  return {};
}

// Before format version 3, only the leader checks this.
Status check_assumed_nodes(const ClusterState& state, const auto& request) {
  return state.format_version < kFormatVersion3
             ? Status()
             : state.nodes.check_assumed_nodes(request.assumed_nodes(), request.names());
}

// A run visits the shards one by one, and could miss a volume that moves meanwhile.
Status check_move_allowed(const ClusterState& state) {
  RETURN_IF_ERROR(
      require_format_version(state.format_version, kFormatVersion4, "a move between shards"));
  for (const auto& [name, schedule] : state.schedules.get_schedules()) {
    if (schedule.is_running()) {
      return make_error(ErrorCode::kBusy, "schedule '{}' is taking snapshots", name);
    }
  }
  return {};
}

Status check_not_reconciling(const ClusterState& state) {
  if (state.history.is_reconciling()) {
    return make_error(ErrorCode::kBusy, "the recovery of the metadata is unfinished");
  }
  return {};
}

Status begin_operation(ClusterState& state, uint64_t index,
                       const Command::BeginOperation& command) {
  RETURN_IF_ERROR(check_not_reconciling(state));
  const proto::ChangeVolumesRequest& request = command.request();
  RETURN_IF_ERROR(state.schedules.check_running(request.snapshot().run()));
  if (request.has_move() && state.directory.find_outcome(request.request_id()) == nullptr) {
    RETURN_IF_ERROR(check_move_allowed(state));
  }
  return state.directory.begin_operation(index, command, state.shards.size());
}

Status record_retirement(ClusterState& state, const Command::RecordRetirement& command) {
  for (const uint32_t node : command.nodes()) {
    state.nodes.record_retirement(NodeId(node), command.shard_count(), state.shards.size());
  }
  return {};
}

// A new entry starts at 0, because it may have arrived at the end of those seconds.
void age_trash(ClusterState& state, uint32_t seconds) {
  const auto previous_ages = std::exchange(state.trash_ages, {});
  for (const auto& [name, location] : state.directory.get_trashed_volumes()) {
    const auto previous = previous_ages.find(name);
    state.trash_ages[name] = previous == previous_ages.end() ? 0 : previous->second + seconds;
  }
}

}  // namespace

Status validate_shard_count(uint32_t shard_count) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard count {} is not between 1 and {}",
                      shard_count, kMaxShardCount);
  }
  return {};
}

void ClusterState::set_copysets(std::string bytes) {
  copysets = std::move(bytes);
  copyset_checksum = compute_checksum(to_bytes(copysets));
}

Status ClusterState::apply_command(uint64_t index, const Command& command) {
  if (!is_bootstrapped() && !command.has_bootstrap()) {
    return make_error(ErrorCode::kUnavailable, "the cluster is not bootstrapped yet");
  }
  const bool is_proposed_while_halted = command.has_change_history() ||
                                        command.has_register_service() ||
                                        command.has_register_storage_node();
  if (format_version < kFormatVersion2 && (is_proposed_while_halted || command.has_bootstrap())) {
    history.skip_index(index);
  } else {
    history.advance_to_index(index);
  }
  const std::string& request_id = command.request_id();
  if (request_id.empty()) {
    return dispatch_command(index, command);
  }
  if (const proto::ItemStatus* const outcome = directory.find_outcome(request_id)) {
    return from_item_status(*outcome);
  }
  RETURN_IF_ERROR(directory.check_unexpired(request_id));
  Status status = dispatch_command(index, command);
  if (!has_error(status, ErrorCode::kBusy)) {
    directory.add_outcome(request_id, to_item_status(status));
  }
  return status;
}

Status ClusterState::dispatch_command(uint64_t index, const Command& command) {
  switch (command.command_case()) {
    case Command::kBootstrap:
      return bootstrap_cluster(*this, command.bootstrap());
    case Command::kActivateFormat:
      format_version = std::max(format_version, command.activate_format().format_version());
      return {};
    case Command::kRevokeCredentials:
      return revoke_credentials(*this, rpc::decode_revocations(command.revoke_credentials()));
    case Command::kCreateApiToken:
      return api_tokens.create_token(command.create_api_token().token());
    case Command::kRevokeApiToken:
      return api_tokens.revoke_token(command.revoke_api_token());
    case Command::kSetGroupLayouts:
      return set_group_layouts(*this, command.set_group_layouts());
    case Command::kChangeHistory:
      history.apply_change(command.change_history());
      return {};
    case Command::kBeginRecovery:
      return begin_recovery(*this, command.begin_recovery());
    case Command::kReconcile:
      return reconcile_cluster(*this, command.reconcile());
    case Command::kBeginRenumbering:
      RETURN_IF_ERROR(require_format_version(format_version, kFormatVersion5, "a renumbering"));
      RETURN_IF_ERROR(check_not_reconciling(*this));
      return directory.begin_renumbering(index, command.begin_renumbering());
    case Command::kSettleGroup:
      settle_group(*this, command.settle_group());
      return {};
    case Command::kSetSchedule:
      return schedules.set_schedule(index, command.set_schedule(), format_version);
    case Command::kAgeTrash:
      age_trash(*this, command.age_trash());
      return {};
    case Command::kDeleteSchedule:
      return schedules.delete_schedule(command.delete_schedule().name(),
                                       get_request_index(command.request_id()));
    case Command::kAdvanceSchedule:
      schedules.advance_schedule(index, command.advance_schedule());
      return {};
    case Command::kFinishScheduleRun:
      schedules.finish_run(command.finish_schedule_run());
      return {};
    case Command::kRegisterStorageNode:
      return nodes.register_storage_node(command.register_storage_node(), format_version);
    case Command::kRegisterService:
      return nodes.register_service(command.register_service());
    case Command::kRemoveNodes:
      return nodes.remove_nodes(command.remove_nodes());
    case Command::kDrainNodes:
      RETURN_IF_ERROR(check_assumed_nodes(*this, command.drain_nodes()));
      return nodes.start_drain(command.drain_nodes());
    case Command::kCancelDrain:
      return nodes.cancel_drain(command.cancel_drain());
    case Command::kSetMaintenance:
      RETURN_IF_ERROR(check_assumed_nodes(*this, command.set_maintenance().request()));
      return nodes.set_maintenance(command.set_maintenance(), format_version);
    case Command::kSetCopysets:
      RETURN_IF_ERROR(require_format_version(format_version, kFormatVersion4, "a copyset table"));
      set_copysets(command.set_copysets());
      return {};
    case Command::kSetRebalance:
      nodes.set_rebalancing(command.set_rebalance().is_running());
      return {};
    case Command::kSetSubstitutionTime:
      nodes.set_substitution_time(command.set_substitution_time(), format_version);
      return {};
    case Command::kBeginRetirement:
      nodes.begin_retirement(command.begin_retirement(), format_version);
      return {};
    case Command::kRecordRetirement:
      return record_retirement(*this, command.record_retirement());
    case Command::kBeginOperation:
      return begin_operation(*this, index, command.begin_operation());
    case Command::kRemoveShard:
      RETURN_IF_ERROR(require_format_version(format_version, kFormatVersion4, "removing a shard"));
      return directory.remove_shard(command.remove_shard(), shards.size());
    case Command::kSetVolumeGroup:
      RETURN_IF_ERROR(require_format_version(format_version, kFormatVersion2, "a volume group"));
      return directory.set_group(command.set_volume_group(),
                                 get_request_index(command.request_id()));
    case Command::kAdvanceSnapshot:
      directory.advance_snapshot(index, command.advance_snapshot());
      return {};
    case Command::kAbortOperation:
      directory.abort_operation(command.abort_operation());
      return {};
    case Command::kFinishOperation:
      directory.finish_operation(command.finish_operation(), format_version, idempotency_keys);
      return {};
    case Command::kRecordAttempt:
      return record_attempt(*this, command.record_attempt());
    case Command::kReserveRequestIndex:
      return {};
    case Command::COMMAND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kUnsupported, "log entry {} holds no known command", index);
}

}  // namespace caldera
