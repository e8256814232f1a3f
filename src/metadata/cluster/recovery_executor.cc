#include "metadata/cluster/recovery_executor.h"

#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "base/log.h"
#include "metadata/cluster/format_support.h"
#include "metadata/cluster/move_reconciliation.h"
#include "metadata/cluster/move_survey.h"
#include "metadata/cluster/revocation_recovery.h"
#include "metadata/cluster/shard_calls.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"
#include "protocol/map_types.h"
#include "protocol/volume_methods.h"
#include "raft/methods.h"

namespace caldera {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kProbeTimeout = 1s;
constexpr int kBatchSize = 1024;

// One attempt. An error means that it must be repeated.
class Reconciliation {
 public:
  explicit Reconciliation(const ClusterContext& context)
      : context_(context), shard_count_(context.get_state().shards.size()) {
    corrections_.set_generation(context.get_state().generation);
  }

  Task<Status> run(const ClusterHistory& history) {
    CO_RETURN_IF_ERROR(co_await load_own_view());
    CO_RETURN_IF_ERROR(history.check_current());
    CO_RETURN_IF_ERROR(co_await change_shard_phases(proto::RECOVERY_PHASE_NONE));
    CO_RETURN_IF_ERROR(co_await check_groups_replicated());
    if (const size_t count = context_.get_state().directory.get_operations().size()) {
      co_return make_error(ErrorCode::kBusy, "{} volume operations are unfinished", count);
    }
    CO_ASSIGN_OR_RETURN(proto::Membership membership,
                        co_await context_.cluster.get_cluster_group().call(
                            methods::kGetMembership, {}, {.deadline = get_time() + kCallTimeout}));
    CO_RETURN_IF_ERROR(check_witnesses_reachable(membership));
    CO_RETURN_IF_ERROR(co_await activate_required_format(std::move(membership)));
    CO_RETURN_IF_ERROR(co_await recover_revocations(context_));
    // With the new format, the shards record the position of their suspension.
    CO_RETURN_IF_ERROR(co_await change_shard_phases(proto::RECOVERY_PHASE_NONE));
    CO_RETURN_IF_ERROR(co_await reconcile_moves(context_));
    // No reachable replica of the earlier generation grants a lease any more.
    const Instant lease_expiry = get_time() + context_.lease_duration;
    for (ShardId shard(1); shard.value <= shard_count_; shard = shard + 1) {
      CO_RETURN_IF_ERROR(co_await load_volumes(shard));
      CO_RETURN_IF_ERROR(co_await load_links(shard, true, pins_));
    }
    // A clone that is flattened or dropped meanwhile loses its link before its pin.
    for (ShardId shard(1); shard.value <= shard_count_; shard = shard + 1) {
      CO_RETURN_IF_ERROR(co_await load_links(shard, false, links_));
    }
    CO_RETURN_IF_ERROR(co_await restore_missing_pins());
    CO_RETURN_IF_ERROR(co_await release_unused_pins());
    CO_RETURN_IF_ERROR(co_await correct_directory());
    co_await sleep_until(lease_expiry);
    CO_RETURN_IF_ERROR(co_await commit_corrections());
    CO_RETURN_IF_ERROR(co_await change_shard_phases(proto::RECOVERY_PHASE_RECONCILING));
    corrections_.set_is_last(true);
    co_return co_await commit_corrections();
  }

 private:
  // By clone: the shard that holds a pin or a map, and its description.
  using LinkTable = std::map<uint64_t, std::pair<ShardId, proto::ParentLink>>;

  template <typename Request, typename Response>
  Task<Result<Response>> call_group(ShardId group, rpc::Method<Request, Response> method,
                                    Request request) {
    return context_.cluster.call_group(group, method, std::move(request),
                                       {.deadline = get_time() + kCallTimeout});
  }

  // The earlier generation may still have a leader, whose view would keep this one from growing.
  Task<Status> load_own_view() {
    ClusterClient& cluster = context_.cluster;
    if (const std::optional<Address> leader = context_.group.get_status().leader) {
      cluster.get_cluster_group().set_presumed_leader(*leader);
    }
    CO_RETURN_IF_ERROR(co_await cluster.refresh_view(get_time() + kCallTimeout));
    if (cluster.get_group_layouts().at(0).layout_version() !=
        context_.get_state().cluster_group.layout_version()) {
      co_return make_error(ErrorCode::kBusy, "the cluster view is of an earlier generation");
    }
    co_return Status();
  }

  Task<Status> change_shard_phases(proto::RecoveryPhase expected) {
    proto::ChangeHistoryRequest change =
        make_phase_change(expected, proto::RECOVERY_PHASE_SUSPENDED);
    change.mutable_phase_change()->set_records_suspension(context_.get_state().format_version >=
                                                          kFormatVersion3);
    CO_RETURN_IF_ERROR(co_await call_every_shard(context_, methods::kChangeShardHistory, change));
    co_return Status();
  }

  // An isolated node must not finish a recovery, because the earlier generation may serve again.
  Status check_witnesses_reachable(const proto::Membership& membership) const {
    std::set<HostId> hosts;
    for (const auto& node : membership.storage_nodes()) {
      if (node.version().newest_format_version() != 0) {
        hosts.insert(get_host_id(NodeId(node.info().id())));
      }
    }
    // The confirmation of a history needs as many hosts.
    const size_t witness_count =
        select_witnesses(ShardId(), context_.cluster.get_storage_nodes()).size();
    const size_t required_count = get_witness_quorum_size(witness_count);
    if (context_.options.requires_witnesses && hosts.size() < required_count &&
        !membership.storage_nodes().empty()) {
      return make_error(ErrorCode::kBusy,
                        "{} of {} required storage hosts have reached this leader", hosts.size(),
                        required_count);
    }
    return {};
  }

  // Only from format version 3 on do the shards skip the map versions of the lost states. A
  // recovered cluster group may also have an earlier version than a shard.
  Task<Status> activate_required_format(proto::Membership membership) {
    CO_ASSIGN_OR_RETURN(const bool allows_moves, co_await wait_for_pending_exports(context_));
    CO_RETURN_IF_ERROR(
        co_await activate_format(membership, allows_moves ? kFormatVersion4 : kFormatVersion3));
    if (allows_moves && context_.get_state().format_version < kNewestFormatVersion) {
      CO_ASSIGN_OR_RETURN(const MoveSurvey survey,
                          co_await survey_moves(context_.cluster, shard_count_));
      CO_RETURN_IF_ERROR(co_await activate_format(membership, survey.get_required_format()));
    }
    proto::ActivateFormatRequest request;
    request.set_format_version(context_.get_state().format_version);
    CO_RETURN_IF_ERROR(co_await call_every_shard(context_, methods::kActivateShardFormat, request));
    co_return Status();
  }

  // A recovery usually follows the loss of nodes, so those that are down do not prevent it.
  Task<Status> activate_format(const proto::Membership& membership, FormatVersion version) {
    if (context_.get_state().format_version >= version) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(check_nodes_support_format(membership, version, DownNodePolicy::kIgnore));
    proto::ClusterCommand command;
    command.mutable_activate_format()->set_format_version(version);
    co_return co_await propose_cluster_command(context_.group, std::move(command));
  }

  // A generation starts with one replica. No write is acknowledged before all running nodes vote.
  Task<Status> check_groups_replicated() {
    std::vector<Task<Status>> checks;
    for (const proto::GroupLayout& layout : context_.cluster.get_group_layouts()) {
      checks.push_back(check_group_replicated(layout));
    }
    return run_all(std::move(checks));
  }

  Task<Status> check_group_replicated(proto::GroupLayout layout) {
    CO_ASSIGN_OR_RETURN(const auto running_nodes, co_await list_renewed_replicas(layout));
    CO_ASSIGN_OR_RETURN(const proto::GroupHealth health,
                        co_await call_group(ShardId(layout.id()), methods::kGetGroupHealth, {}));
    if (!running_nodes.contains(health.leader_address())) {
      co_return make_error(ErrorCode::kBusy, "{}, the leader of group {}, has sent no report",
                           health.leader_address(), layout.id());
    }
    for (const std::string& voter : get_voter_addresses(layout)) {
      if (running_nodes.contains(voter) &&
          std::ranges::count(health.voters(), voter, &proto::GroupHealth::Voter::address) == 0) {
        co_return make_error(ErrorCode::kBusy, "{} does not vote in group {} yet", voter,
                             layout.id());
      }
    }
    co_return Status();
  }

  // Returns the replicas that answer. Fails if one could still answer for an earlier generation.
  Task<Result<std::set<std::string>>> list_renewed_replicas(const proto::GroupLayout& layout) {
    const auto is_renewed = [&](const raft::proto::ReplicaReport& replica) {
      return replica.group() == layout.id() &&
             !replica.hard_state().predecessor().has_position_limit() &&
             raft::get_generation(replica.last_index()) >=
                 raft::get_generation(layout.layout_version());
    };
    const auto may_lead = [&](const raft::proto::ReplicaReport& replica) {
      return replica.group() == layout.id() && replica.last_index() != 0 && !replica.is_inactive();
    };
    std::set<std::string> replicas;
    for (const std::string& replica : layout.replica_addresses()) {
      CO_ASSIGN_OR_RETURN(const Address address, parse_address(replica));
      const auto report = co_await context_.cluster.get_rpc().call(
          address, raft::kGetHostReport, {}, {}, {.timeout = kProbeTimeout});
      if (!report) {
        continue;
      }
      // No leader adds a leaving replica.
      const bool is_leaving = std::ranges::count(get_voter_addresses(layout), replica) == 0;
      if (is_leaving && std::ranges::none_of(report->body.replicas(), may_lead)) {
        continue;
      }
      if (std::ranges::none_of(report->body.replicas(), is_renewed)) {
        co_return make_error(ErrorCode::kBusy, "{} has not joined the generation of group {}",
                             replica, layout.id());
      }
      replicas.insert(replica);
    }
    co_return replicas;
  }

  Task<Status> load_volumes(ShardId shard) {
    proto::ListVolumesRequest request;
    do {
      CO_ASSIGN_OR_RETURN(const auto page,
                          co_await call_group(shard, methods::kListVolumes, request));
      for (const proto::VolumeInfo& volume : page.volumes()) {
        volumes_[{VolumeId(volume.volume()), volume.last_operation(), shard}] = volume.name();
      }
      request.set_start_after(page.next_start_after());
    } while (request.start_after() != 0);
    co_return Status();
  }

  Task<Status> load_links(ShardId shard, bool lists_pins, LinkTable& table) {
    proto::ListLinksRequest request;
    request.set_lists_pins(lists_pins);
    do {
      CO_ASSIGN_OR_RETURN(const auto page,
                          co_await call_group(shard, methods::kListLinks, request));
      for (const proto::ParentLink& link : page.links()) {
        table[link.clone()] = {shard, link};
      }
      retired_nodes_.insert(page.retired_nodes().begin(), page.retired_nodes().end());
      request.set_start_after(page.next_start_after());
    } while (request.start_after() != 0);
    co_return Status();
  }

  // Also reverts what an earlier recovery has concluded from other states of the shards.
  Task<Status> restore_missing_pins() {
    for (const auto& [clone, entry] : links_) {
      const auto& [shard, link] = entry;
      const auto pin = pins_.find(clone);
      const bool is_pinned = pin != pins_.end() && !pin->second.second.is_release_deferred();
      const bool is_severed = from_proto(link.parent()).is_severed();
      if (is_severed ? link.severed_parent_map() == 0 : is_pinned) {
        continue;
      }
      proto::ParentLinks request;
      *request.add_links() = link;
      if (is_severed) {
        request.mutable_links(0)->mutable_parent()->set_map(link.severed_parent_map());
      }
      CO_ASSIGN_OR_RETURN(const auto lost, co_await call_group(ShardId(link.parent().shard()),
                                                               methods::kRestorePins, request));
      if (is_severed && lost.links().empty()) {
        log_info("the parent of a clone is restored", {{"shard", shard}, {"volume", clone}});
        CO_RETURN_IF_ERROR(co_await call_group(shard, methods::kRestoreParents, request));
      } else if (!is_severed && !lost.links().empty()) {
        log_error("the parent of a clone is lost", {{"shard", shard}, {"volume", clone}});
        CO_RETURN_IF_ERROR(co_await call_group(shard, methods::kSeverParents, lost));
      }
    }
    co_return Status();
  }

  // The shards defer the releases until reclamation resumes.
  Task<Status> release_unused_pins() {
    for (const auto& [clone, entry] : pins_) {
      if (!links_.contains(clone) && !entry.second.is_release_deferred()) {
        proto::UnpinSnapshotsRequest request;
        request.add_clones(clone);
        CO_RETURN_IF_ERROR(co_await call_group(entry.first, methods::kUnpinSnapshots, request));
      }
    }
    co_return Status();
  }

  // The shards decide which volumes exist. Of several with one name, the newest keeps it.
  Task<Status> correct_directory() {
    std::map<std::string, VolumeLocation> locations;
    for (auto& [key, name] : std::views::reverse(volumes_)) {
      const auto& [id, last_operation, shard] = key;
      if (locations.contains(name)) {
        name = make_recovered_name(name, id);
        name += locations.contains(name) ? fmt::format("-{}", shard) : "";
        CO_RETURN_IF_ERROR(co_await rename_volume({id, shard}, name));
      }
      locations[name] = {id, shard};
    }
    // A volume keeps its group and pin only if the removal of its old name precedes the new one.
    std::vector<std::pair<std::string, VolumeLocation>> changes;
    for (const auto& [name, location] : context_.get_state().directory.get_volumes()) {
      if (locations.contains(name) && locations.at(name).volume == location.volume &&
          locations.at(name).shard == location.shard) {
        locations.erase(name);
      } else {
        changes.emplace_back(name, VolumeLocation());
      }
    }
    changes.insert(changes.end(), locations.begin(), locations.end());
    for (const auto& [name, location] : changes) {
      proto::ReconcileCluster::Volume& volume = *corrections_.add_volumes();
      volume.set_name(name);
      *volume.mutable_location() = to_proto(location);
      if (corrections_.volumes_size() == kBatchSize) {
        CO_RETURN_IF_ERROR(co_await commit_corrections());
      }
    }
    co_return Status();
  }

  Task<Result<proto::BatchResponse>> rename_volume(VolumeLocation location,
                                                   const std::string& name) {
    log_warning("a recovered volume has lost its name to a newer one", {{"new_name", name}});
    proto::RenameVolumesRequest request;
    proto::RenameVolumesRequest::Item& item = *request.add_items();
    item.set_volume(location.volume.value);
    item.set_name(name);
    return call_group(location.shard, methods::kRenameVolumes, std::move(request));
  }

  Task<Status> commit_corrections() {
    proto::ClusterCommand command;
    *command.mutable_reconcile() = corrections_;
    command.mutable_reconcile()->mutable_retired_nodes()->Add(retired_nodes_.begin(),
                                                              retired_nodes_.end());
    corrections_.clear_volumes();
    return propose_cluster_command(context_.group, std::move(command));
  }

  const ClusterContext& context_;
  size_t shard_count_;
  // The names, by identifier, last operation and shard.
  std::map<std::tuple<VolumeId, uint64_t, ShardId>, std::string> volumes_;
  LinkTable pins_;
  LinkTable links_;
  std::set<uint32_t> retired_nodes_;
  proto::ReconcileCluster corrections_;
};

}  // namespace

Task<> execute_recoveries(ClusterContext context, const ClusterHistory& history) {
  while (true) {
    while (!context.get_state().history.is_reconciling()) {
      co_await context.machine.wait_for_change();
    }
    Reconciliation reconciliation(context);
    if (const Status status = co_await reconciliation.run(history); !status) {
      log_warning("metadata reconciliation will be retried", {{"error", status.error()}});
      co_await sleep_for(kRetryDelay);
    }
  }
}

}  // namespace caldera
