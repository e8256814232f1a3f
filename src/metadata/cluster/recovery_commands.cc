#include "metadata/cluster/recovery_commands.h"

#include "protocol/group_layout.h"

namespace caldera {
namespace {

// The lost states of one generation are assumed to have registered at most this many new hosts.
constexpr uint32_t kHostIdsPerGeneration = 1024;

Status validate_groups(const ClusterState& state, const proto::BeginRecoveryRequest& request) {
  size_t shard_count = state.shards.size();
  for (const proto::BeginRecoveryRequest::Group& group : request.groups()) {
    RETURN_IF_ERROR(parse_addresses(group.members()));
    if (group.members().empty() || group.id() > shard_count + 1) {
      return make_error(ErrorCode::kInvalidArgument, "group {} has no members, or follows a gap",
                        group.id());
    }
    shard_count = std::max<size_t>(shard_count, group.id());
  }
  return validate_shard_count(shard_count);
}

// The new version makes the leader add the members that its configuration lacks.
void renew_layout(ClusterState& state, const proto::BeginRecoveryRequest::Group& group) {
  state.shards.resize(std::max<size_t>(state.shards.size(), group.id()));
  proto::GroupLayout& layout = group.id() == 0 ? state.cluster_group : state.shards[group.id() - 1];
  layout.set_id(group.id());
  layout.set_layout_version(std::max(layout.layout_version() + 1, group.min_layout_version()));
  layout.set_is_converged(false);
  if (!std::ranges::all_of(group.members(), std::bind_front(has_replica_at, std::cref(layout)))) {
    *layout.mutable_replica_addresses() = group.members();
    layout.set_leaving_count(0);
  }
}

}  // namespace

Status begin_recovery(ClusterState& state, const proto::BeginRecoveryRequest& request) {
  const uint32_t generation = request.generation();
  if (generation <= state.generation) {
    return {};
  }
  RETURN_IF_ERROR(validate_groups(state, request));
  if (request.replaces_cluster_group()) {
    state.nodes.skip_host_ids(kHostIdsPerGeneration * (generation - state.generation));
    state.directory.start_generation(VolumeId(get_first_identifier(generation)));
    state.history.start_generation(generation);
    state.api_tokens = {};  // The lost changes may have revoked any of them.
  } else {
    state.history.apply_change(
        make_phase_change(state.history.get_phase(), proto::RECOVERY_PHASE_RECONCILING));
  }
  state.format_version = std::max(state.format_version, kFormatVersion2);
  state.generation = generation;
  state.idempotency_keys = {};  // Their responses may describe changes that are lost.
  for (const proto::BeginRecoveryRequest::Group& group : request.groups()) {
    renew_layout(state, group);
  }
  return {};
}

Status reconcile_cluster(ClusterState& state, const proto::ReconcileCluster& command) {
  if (command.generation() != state.generation || !state.history.is_reconciling()) {
    return make_error(ErrorCode::kConflict, "generation {} is not being reconciled",
                      command.generation());
  }
  for (const proto::ReconcileCluster::Volume& volume : command.volumes()) {
    state.directory.correct_volume(volume.name(), from_proto(volume.location()),
                                   state.format_version);
  }
  if (state.format_version >= kFormatVersion5) {
    state.directory.reserve_identifiers(command.reserved_volume_count());
  }
  for (const uint32_t node : command.retired_nodes()) {
    state.nodes.resume_retirement(NodeId(node));
  }
  if (command.is_last()) {
    state.nodes.repeat_retirements();
    proto::ChangeHistoryRequest change =
        make_phase_change(proto::RECOVERY_PHASE_RECONCILING, proto::RECOVERY_PHASE_SUSPENDED);
    change.mutable_phase_change()->set_records_suspension(state.format_version >= kFormatVersion3);
    state.history.apply_change(change);
  }
  return {};
}

}  // namespace caldera
