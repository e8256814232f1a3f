#include "management/recovery_plan.h"

#include <ranges>

#include "management/health.h"
#include "management/history_status.h"
#include "management/json.h"
#include "management/layout_planner.h"
#include "management/replica_survey.h"
#include "metadata/cluster/cluster_state_machine.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/group_layout.h"
#include "protocol/history_methods.h"

namespace caldera::management {
namespace {

using raft::proto::ReplicaReport;

constexpr Duration kMaxQueryTimeout = 10s;

std::string format_group(uint32_t id) {
  return id == 0 ? "The cluster group" : fmt::format("Shard {}", id);
}

// Only the operator can choose between histories that were both confirmed, or between one that was
// rolled back and a longer log. Names the group whose logs differ most.
Status check_single_history(const ReplicaSurvey& survey) {
  std::map<uint64_t, std::string> descriptions;  // By the difference of the log lengths.
  for (const auto& [id, newest] : survey.find_newest_replicas()) {
    uint64_t other_index = 0;  // The highest last index of a log that ends in another term.
    std::vector<std::string> log_ends;
    for (const std::string& address : std::views::keys(survey.hosts)) {
      if (const ReplicaReport* replica = survey.find_replica(address, id)) {
        if (replica->last_term() != newest->last_term()) {
          other_index = std::max(other_index, replica->last_index());
        }
        log_ends.push_back(fmt::format("{} index={} term={}", address, replica->last_index(),
                                       replica->last_term()));
      }
    }
    if (!survey.holds_confirmed_entries(*newest) ||
        (newest->is_rolled_back() && other_index > newest->last_index())) {
      const auto [low, high] = std::minmax({other_index, newest->last_index()});
      descriptions[high - low] = fmt::format("{} has several histories, whose logs end at: {}.",
                                             format_group(id), fmt::join(log_ends, ", "));
    }
  }
  if (descriptions.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} Stop the metadata nodes of the terms to give up, repeat this command, and "
                    "start them again. A history that was rolled back serves nothing, so the one "
                    "to keep normally has the highest index",
                    descriptions.rbegin()->second);
}

class RecoveryPlanner {
 public:
  RecoveryPlanner(Context context, const MetadataBackup* backup, bool is_restore)
      : context_(context), is_restore_(is_restore), plan_{.backup = backup} {
    // The planner expects silence, and waits this long for it several times.
    context_.query_timeout = std::min(context.query_timeout, kMaxQueryTimeout);
  }

  Task<Result<RecoveryPlan>> make_plan() {
    CO_RETURN_IF_ERROR(co_await load_cluster_state());
    std::vector<std::string> addresses;
    for (const auto& [id, layout] : layouts_) {
      std::ranges::copy(layout.replica_addresses(), std::back_inserter(addresses));
    }
    survey_ = co_await survey_replicas_at(context_, std::move(addresses));
    read_survey();
    CO_RETURN_IF_ERROR(is_restore_ ? Status() : check_single_history(survey_));
    CO_RETURN_IF_ERROR(co_await query_leaders_and_witnesses());
    plan_.request.set_generation(last_generation_ + 1);
    for (uint32_t id = 0; id < group_count_; ++id) {
      CO_RETURN_IF_ERROR(plan_group(id));
    }
    if (!plan_.groups.empty()) {
      describe_common_consequences();
    }
    co_return std::move(plan_);
  }

 private:
  void observe_index(uint64_t index) {
    last_generation_ = std::max(last_generation_, raft::get_generation(index));
  }

  void observe_layout(const proto::GroupLayout& layout) {
    layouts_[layout.id()] = layout;
    group_count_ = std::max(group_count_, layout.id() + 1);
    observe_index(layout.layout_version());
  }

  // What a working cluster group says overrides the backup.
  Task<Status> load_cluster_state() {
    if (plan_.backup != nullptr) {
      CO_RETURN_IF_ERROR(read_backup());
    }
    ClusterClient& cluster = context_.cluster;
    cluster.track_storage_nodes();
    if (!co_await cluster.refresh_view(get_time() + context_.query_timeout)) {
      co_return Status();
    }
    if (cluster_uuid_.empty() || cluster_uuid_ == cluster.get_cluster_uuid()) {
      cluster_uuid_ = cluster.get_cluster_uuid();
      storage_nodes_ = cluster.get_storage_nodes();
    } else if (!cluster.get_storage_nodes().empty()) {
      co_return make_foreign_backup_error();
    } else if (!is_restore_) {
      co_return make_error(ErrorCode::kConflict,
                           "the metadata nodes have formed a new cluster: use 'caldera metadata "
                           "restore'");
    }
    for (const proto::GroupLayout& layout : cluster.get_group_layouts()) {
      observe_layout(layout);
    }
    co_return Status();
  }

  Status read_backup() {
    ClusterStateMachine machine;
    RETURN_IF_ERROR(load_group_state(machine, plan_.backup->pieces.at(0)));
    const ClusterState& state = machine.get_state();
    cluster_uuid_ = state.cluster_uuid;
    observe_layout(state.cluster_group);
    for (const proto::GroupLayout& layout : state.shards) {
      observe_layout(layout);
    }
    for (const auto& group : plan_.backup->manifest.groups()) {
      observe_index(group.position());
    }
    for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
      StorageNode& node = storage_nodes_[id];
      ASSIGN_OR_RETURN(node.address, parse_address(record.registration().address()));
      node.info.set_state(record.state());
    }
    return {};
  }

  std::unexpected<Error> make_foreign_backup_error() const {
    return make_error(ErrorCode::kConflict, "the backup is of another cluster, {:02x}",
                      fmt::join(to_bytes(cluster_uuid_), ""));
  }

  // A damaged disk cannot store a new generation.
  void read_survey() {
    for (auto& [address, host] : survey_.hosts) {
      if (host && !host->disk_damage().empty()) {
        host = make_error(ErrorCode::kCorrupt, "{}", host->disk_damage());
      }
    }
    newest_replicas_ = survey_.find_newest_replicas();
    for (const auto& [id, replica] : newest_replicas_) {
      group_count_ = std::max(group_count_, id + 1);
    }
    for (const auto& [address, host] : survey_.hosts) {
      for (int index = 0; host && index < host->replicas_size(); ++index) {
        observe_index(host->replicas(index).hard_state().term());
      }
    }
  }

  Task<Status> query_leaders_and_witnesses() {
    std::vector<Task<Status>> queries;
    for (uint32_t id = 0; id < group_count_; ++id) {
      if (!is_restored(id) && newest_replicas_.contains(id)) {
        queries.push_back(query_leader(id));
      }
      for (const NodeId node : select_witnesses(ShardId(id), storage_nodes_)) {
        queries.push_back(query_witness(id, node));
      }
    }
    return run_all(std::move(queries));
  }

  Task<Status> query_leader(uint32_t id) {
    proto::GroupLayout layout;
    layout.set_id(id);
    for (const std::string& address : list_members(id)) {
      layout.add_replica_addresses(address);
    }
    if (const auto history = co_await load_history_status(context_, layout)) {
      histories_[id] = *history;
      observe_index(std::max(history->position(), history->witness_position()));
    }
    co_return Status();
  }

  // Only the storage nodes know a generation whose metadata disks are all gone.
  Task<Status> query_witness(uint32_t id, NodeId node) {
    proto::ClaimHistoryRequest request;
    request.set_node(node.value);
    request.mutable_claim()->set_cluster_uuid(cluster_uuid_);
    request.mutable_claim()->set_group(id);
    const auto response = co_await context_.cluster.get_rpc().call(
        storage_nodes_.at(node).address, methods::kClaimHistory, request, {},
        {.timeout = context_.query_timeout});
    if (has_error(response, ErrorCode::kPermissionDenied) && plan_.backup != nullptr) {
      co_return make_foreign_backup_error();
    }
    observe_index(response ? response->body.known_position() : 0);
    co_return Status();
  }

  bool is_in_backup(uint32_t id) const {
    return plan_.backup != nullptr && id < plan_.backup->pieces.size();
  }

  bool is_restored(uint32_t id) const { return is_restore_ && is_in_backup(id); }

  bool is_usable(const std::string& address) const {
    const auto host = survey_.hosts.find(address);
    return host != survey_.hosts.end() && host->second;
  }

  // Returns the members by the newer of the layout and the log, or other nodes if none is usable.
  std::vector<std::string> list_members(uint32_t id) {
    const proto::GroupLayout& layout = layouts_[id];
    std::vector members(layout.replica_addresses().begin(), layout.replica_addresses().end());
    if (newest_replicas_.contains(id)) {
      const auto& configuration = newest_replicas_.at(id)->configuration();
      if (configuration.target_version() > layout.layout_version() || members.empty()) {
        members.clear();
        std::ranges::transform(configuration.members(), std::back_inserter(members),
                               &raft::proto::Member::address);
      }
    }
    const auto is_usable_host = std::bind_front(&RecoveryPlanner::is_usable, this);
    if (std::ranges::none_of(members, is_usable_host)) {
      members.clear();
      std::ranges::copy_if(std::views::keys(survey_.hosts), std::back_inserter(members),
                           is_usable_host);
      members.resize(std::min<size_t>(members.size(), kFullVoterCount));
    }
    return members;
  }

  Result<bool> needs_recovery(uint32_t id) const {
    if (const auto entry = histories_.find(id); entry != histories_.end()) {
      return entry->second.state() == proto::HistoryStatus::STATE_ROLLED_BACK ||
             entry->second.phase() == proto::RECOVERY_PHASE_RECONCILING;
    }
    if (const auto newest = newest_replicas_.find(id); !is_restored(id) &&
                                                       newest != newest_replicas_.end() &&
                                                       !newest->second->leader_address().empty()) {
      return make_error(
          ErrorCode::kUnavailable,
          "metadata group {} follows the leader {}, which has not answered this client", id,
          newest->second->leader_address());
    }
    return true;
  }

  Status plan_group(uint32_t id) {
    std::vector<std::string> members = list_members(id);
    if (members.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "no metadata node with an undamaged disk answers: start them, on blank "
                        "disks if their own are lost");
    }
    ASSIGN_OR_RETURN(const bool is_recovered, needs_recovery(id));
    if (is_recovered) {
      const RecoveredGroup& group = plan_.groups.emplace_back(choose_source(id, members));
      if (id == 0 && group.source == RecoverySource::kNone) {
        return make_error(ErrorCode::kConflict,
                          "no running node has a replica of the cluster group: start one, or use "
                          "'caldera metadata restore'");
      }
      plan_.consequences.push_back(describe_loss(group, members));
      if (std::ranges::count(members, group.address) == 0) {
        members.push_back(group.address);
      }
    }
    if (id == 0) {
      plan_.request.set_replaces_cluster_group(is_recovered);
    }
    if (is_recovered || plan_.request.replaces_cluster_group()) {
      proto::BeginRecoveryRequest::Group& group = *plan_.request.add_groups();
      group.set_id(id);
      group.set_min_layout_version(
          1 + (is_recovered ? raft::get_first_index(plan_.request.generation())
                            : newest_replicas_.at(id)->configuration().target_version()));
      group.mutable_members()->Add(members.begin(), members.end());
    }
    return {};
  }

  RecoveredGroup choose_source(uint32_t id, const std::vector<std::string>& members) const {
    if (!is_restored(id) && newest_replicas_.contains(id)) {
      for (const auto& [address, host] : survey_.hosts) {
        if (survey_.find_replica(address, id) == newest_replicas_.at(id)) {
          return {ShardId(id), RecoverySource::kReplica, address};
        }
      }
    }
    return {ShardId(id), is_in_backup(id) ? RecoverySource::kBackup : RecoverySource::kNone,
            *std::ranges::find_if(members, std::bind_front(&RecoveryPlanner::is_usable, this))};
  }

  std::string describe_loss(const RecoveredGroup& group, std::vector<std::string> members) const {
    const uint32_t id = group.id.value;
    if (group.source == RecoverySource::kNone) {
      return fmt::format("{} has no running replica and no backup. ALL ITS VOLUMES ARE LOST.",
                         format_group(id));
    }
    if (group.source == RecoverySource::kBackup) {
      const proto::MetadataBackupManifest& manifest = plan_.backup->manifest;
      return fmt::format(
          "{} returns to the backup of {}, with {} volumes. Every later change is lost.",
          format_group(id),
          format_time(WallTime(std::chrono::milliseconds(manifest.start_time_ms()))),
          manifest.groups(static_cast<int>(id)).volume_count());
    }
    std::erase_if(members, [&](const std::string& address) {
      const ReplicaReport* const replica = survey_.find_replica(address, id);
      return replica != nullptr && replica->last_index() != 0;
    });
    std::string text =
        fmt::format("{} continues from the replica at {}, whose log ends at index {}.",
                    format_group(id), group.address, newest_replicas_.at(id)->last_index());
    if (histories_.contains(id) && histories_.at(id).witness() != 0) {
      return text + " Storage nodes have seen later changes, which are lost.";
    }
    return text + (members.empty() ? " Any change that this replica lacks is lost."
                                   : fmt::format(" Any change that reached only {} is lost.",
                                                 format_name_list(members)));
  }

  void describe_common_consequences() {
    plan_.consequences.insert(
        plan_.consequences.end(),
        {"Lost changes include acknowledged writes, snapshots and volumes.",
         "A block returns to its earlier content, or gives EIO if that has been reclaimed.",
         "All volumes and snapshots of these shards are detached, so their guests must restart.",
         "The other replicas of these groups are overwritten, also those that start later.",
         "Reclamation is suspended until 'caldera metadata resume-reclamation'.",
         "An upgrade from release 0.1.0 is finalized, if it is not yet."});
  }

  Context context_;
  bool is_restore_;
  RecoveryPlan plan_;
  std::string cluster_uuid_;
  HashMap<NodeId, StorageNode> storage_nodes_;
  uint32_t group_count_ = 1;
  uint32_t last_generation_ = 0;
  ReplicaSurvey survey_;
  // By group.
  std::map<uint32_t, proto::GroupLayout> layouts_;
  std::map<uint32_t, const ReplicaReport*> newest_replicas_;
  std::map<uint32_t, proto::HistoryStatus> histories_;  // Of the groups that have a leader.
};

}  // namespace

Task<Result<RecoveryPlan>> plan_forced_quorum(Context context, const MetadataBackup* backup) {
  RecoveryPlanner planner(context, backup, false);
  co_return co_await planner.make_plan();
}

Task<Result<RecoveryPlan>> plan_metadata_restore(Context context, const MetadataBackup* backup) {
  RecoveryPlanner planner(context, backup, true);
  co_return co_await planner.make_plan();
}

}  // namespace caldera::management
