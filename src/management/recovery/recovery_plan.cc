#include "management/recovery/recovery_plan.h"

#include <ranges>

#include "management/cluster_survey.h"
#include "management/health.h"
#include "management/json.h"
#include "management/layout_planner.h"
#include "management/recovery/backup_comparison.h"
#include "management/recovery/history_status.h"
#include "metadata/recovery/recovery_methods.h"
#include "metadata/recovery/witness_probe.h"
#include "metadata/recovery/witnesses.h"
#include "protocol/group_layout.h"
#include "protocol/history_methods.h"
#include "raft/configuration.h"
#include "raft/generation.h"
#include "rpc/error_details.h"

namespace caldera::management {
namespace {

using raft::proto::ReplicaReport;

constexpr Duration kMaxQueryTimeout = 10s;
constexpr Duration kRegistrationDelay = 5s;

// A leader lists at most this many refused storage nodes.
constexpr size_t kMaxNodeSampleSize = 1024;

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

bool has_foreign_authority(const Result<raft::proto::HostReport>& host) {
  return !host && host.error().message.contains(rpc::kForeignAuthorityMessage);
}

Status make_refusal_error(const std::string& address, const Error& error) {
  return make_error(
      ErrorCode::kConflict,
      "metadata node {} refuses this client: {}. Use current credentials and this cluster's "
      "release, or stop that node if it belongs to another cluster",
      address, error.message);
}

// Such a node runs, and may have the newest replicas. If any node accepts this client,
// check_foreign_nodes() decides about those with another authority.
Status check_no_refusal(const ReplicaSurvey& survey) {
  const bool is_client_accepted =
      std::ranges::any_of(survey.hosts, [](const auto& entry) { return entry.second.has_value(); });
  for (const auto& [address, host] : survey.hosts) {
    if (host || (is_client_accepted && has_foreign_authority(host))) {
      continue;
    }
    if (has_error(host, ErrorCode::kPermissionDenied) || has_error(host, ErrorCode::kUnsupported) ||
        host.error().detail == rpc::kRejectedCredentialsDetail ||
        host.error().detail == rpc::kIncompatibleReleaseDetail) {
      return make_refusal_error(address, host.error());
    }
  }
  return {};
}

// Release 0.2.0 would give the map versions of the lost states to new data.
Status check_metadata_releases(const ReplicaSurvey& survey) {
  std::vector<std::string> addresses;
  for (const auto& [address, host] : survey.hosts) {
    if (host && !std::ranges::all_of(host->replicas(), &ReplicaReport::has_configuration_index)) {
      addresses.push_back(address);
    }
  }
  if (addresses.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "a recovery needs format version {}, which these metadata nodes do not "
                    "support: {}. Restart them with this release",
                    kFormatVersion3, format_name_list(addresses));
}

// Whether `backup`, which may be null, replaces `replica` whatever the state of its leader.
bool precedes_backup(const ReplicaReport& replica, const MetadataBackup* backup) {
  const uint32_t id = replica.group();
  if (precedes_backup_generation(backup, id, replica.last_index())) {
    return true;
  }
  const bool may_serve = !replica.leader_address().empty() && !replica.is_rolled_back() &&
                         replica.confirmed_index() != 0;
  return backup != nullptr && id != 0 && id < backup->pieces.size() && !may_serve &&
         lacks_backup_state(replica, *backup);
}

// Returns the replicas of a recovered shard that its `layout` omits, and that have changes after
// `source_index`, which the recovery has given up. No leader overwrites them.
ReplicaSurvey select_returned_replicas(const ReplicaSurvey& survey,
                                       const proto::GroupLayout& layout, uint64_t source_index) {
  ReplicaSurvey result;
  for (const std::string& address : std::views::keys(survey.hosts)) {
    const ReplicaReport* const replica = survey.find_replica(address, layout.id());
    if (replica == nullptr || has_replica_at(layout, address) ||
        raft::get_generation(replica->last_index()) >=
            raft::get_generation(layout.layout_version())) {
      continue;
    }
    if (estimate_served_index(*replica) > source_index) {
      raft::proto::HostReport host;
      *host.add_replicas() = *replica;
      result.hosts.emplace(address, std::move(host));
    }
  }
  return result;
}

class RecoveryPlanner {
 public:
  RecoveryPlanner(Context context, const MetadataBackup* backup, bool is_restore)
      : context_(context), is_restore_(is_restore), plan_{.backup = backup} {
    // The planner expects silence, and waits this long for it several times.
    context_.query_timeout = std::min(context.query_timeout, kMaxQueryTimeout);
  }

  Task<Result<RecoveryPlan>> make_plan() {
    CO_ASSIGN_OR_RETURN(ClusterSurvey survey, co_await survey_cluster(context_, plan_.backup));
    read_survey(std::move(survey));
    CO_RETURN_IF_ERROR(check_no_refusal(survey_));
    CO_RETURN_IF_ERROR(is_restore_ ? Status() : check_single_history(survey_));
    CO_RETURN_IF_ERROR(co_await query_leaders_and_witnesses());
    CO_ASSIGN_OR_RETURN(const bool replaces_cluster_group, needs_recovery(0));
    if (replaces_cluster_group) {
      CO_RETURN_IF_ERROR(co_await find_forgotten_shards());
    }
    CO_RETURN_IF_ERROR(plan_.backup == nullptr ? Status() : check_backup_origin());
    CO_RETURN_IF_ERROR(co_await find_returned_replicas());
    plan_.request.set_generation(last_generation_ + 1);
    for (uint32_t id = 0; id < group_count_; ++id) {
      CO_RETURN_IF_ERROR(plan_group(id));
    }
    if (!plan_.groups.empty()) {
      CO_RETURN_IF_ERROR(check_metadata_releases(survey_));
      CO_RETURN_IF_ERROR(check_shard_count());
      describe_common_consequences();
    }
    assert_plan_invariants();
    co_return std::move(plan_);
  }

  bool has_unidentified_replica() const { return has_unidentified_replica_; }

  // Whether a shard that the plan lacks may exist.
  bool has_unknown_shard_count() const { return has_unknown_shard_count_; }

  // Whether an unfinished recovery has started a generation that may be about to reach the group's
  // witnesses. Its positions would exceed the `position_limit` in `plan`. Only the source's term
  // shows that generation until its leader answers.
  bool has_starting_group(const RecoveryPlan& plan) const {
    return std::ranges::any_of(plan.groups, [this](const RecoveredGroup& group) {
      uint32_t generation = raft::get_generation(layouts_.at(group.id.value).layout_version());
      for (const std::string& address : std::views::keys(survey_.hosts)) {
        if (const ReplicaReport* const replica = survey_.find_replica(address, group.id.value)) {
          generation = std::max(generation, raft::get_generation(replica->hard_state().term()));
        }
      }
      return generation != 0 && group.position_limit &&
             *group.position_limit <= raft::get_first_index(generation);
    });
  }

 private:
  // The plan overwrites replicas, so a violation must end the command before it changes anything.
  void assert_plan_invariants() const {
    CALDERA_ASSERT(std::ranges::adjacent_find(plan_.groups, std::greater_equal(),
                                              &RecoveredGroup::id) == plan_.groups.end());
    CALDERA_ASSERT(plan_.request.replaces_cluster_group() ==
                   (!plan_.groups.empty() && plan_.groups.front().id == ShardId()));
    for (const RecoveredGroup& group : plan_.groups) {
      const uint32_t id = group.id.value;
      const auto& layouts = plan_.request.groups();
      const auto layout = std::ranges::find(layouts, id, &proto::BeginRecoveryRequest::Group::id);
      CALDERA_ASSERT(layout != layouts.end() &&
                     std::ranges::count(layout->members(), group.address) != 0);
      switch (group.source) {
        case RecoverySource::kReplica:
          CALDERA_ASSERT(survey_.find_replica(group.address, id) != nullptr);
          break;
        case RecoverySource::kBackup:
          CALDERA_ASSERT(is_in_backup(id));
          break;
        case RecoverySource::kNone:
          CALDERA_ASSERT(id != 0 && !is_in_backup(id) && !newest_replicas_.contains(id));
          break;
      }
    }
  }

  void observe_index(uint64_t index) {
    last_generation_ = std::max(last_generation_, raft::get_generation(index));
  }

  void read_survey(ClusterSurvey survey) {
    cluster_uuid_ = std::move(survey.cluster_uuid);
    is_uuid_confirmed_ = survey.is_uuid_confirmed;
    has_view_ = survey.has_view;
    has_unidentified_replica_ = survey.has_unidentified_replica;
    refused_node_count_ = survey.refused_node_count;
    storage_nodes_ = std::move(survey.storage_nodes);
    layouts_ = std::move(survey.layouts);
    last_generation_ = survey.last_generation;
    survey_ = std::move(survey.replicas);
    newest_replicas_ = survey_.find_newest_replicas();
    std::erase_if(newest_replicas_, [this](const auto& entry) {
      return precedes_backup(*entry.second, plan_.backup);
    });
    for (const auto& [id, layout] : layouts_) {
      group_count_ = std::max(group_count_, id + 1);
    }
    for (const auto& [id, replica] : newest_replicas_) {
      group_count_ = std::max(group_count_, id + 1);
    }
    if (plan_.backup != nullptr) {
      for (const auto& group : plan_.backup->manifest.groups()) {
        observe_index(group.position());
      }
    }
    std::ranges::copy_if(std::views::keys(survey_.hosts), std::back_inserter(plan_.running_nodes),
                         std::bind_front(&RecoveryPlanner::is_usable, this));
  }

  // The replicas of a shard do not know their cluster.
  Status check_backup_origin() const {
    if (!is_uuid_confirmed_ && foreign_witnesses_.size() > own_witnesses_.size()) {
      return make_foreign_backup_error(cluster_uuid_);
    }
    const bool has_volumes = std::ranges::any_of(
        newest_replicas_, [](const auto& entry) { return entry.second->confirmed_index() != 0; });
    if (has_volumes && !is_uuid_confirmed_ && own_witnesses_.empty()) {
      return make_error(ErrorCode::kConflict,
                        "the backup may be of another cluster, because no running node belongs to "
                        "cluster {:02x}: start the storage nodes",
                        fmt::join(to_bytes(cluster_uuid_), ""));
    }
    return {};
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

  // A shard that was added after the recovered state keeps its identifier, and owns its fragments.
  Task<Status> find_forgotten_shards() {
    for (; group_count_ <= kMaxShardCount; ++group_count_) {
      std::vector<Task<Status>> queries;
      for (const NodeId node : select_witnesses(ShardId(group_count_), storage_nodes_)) {
        queries.push_back(query_witness(group_count_, node));
      }
      const size_t witness_count = queries.size();
      CO_RETURN_IF_ERROR(co_await run_all(std::move(queries)));
      if (witnessed_positions_[group_count_] == 0) {
        has_unknown_shard_count_ =
            witness_reply_counts_[group_count_] < std::min(witness_count, kMinInformedWitnessCount);
        break;
      }
    }
    co_return Status();
  }

  // The storage nodes may be silent because their addresses have changed. If they cannot register
  // before a recovery, a refusal would be permanent.
  Status check_shard_count() {
    if (!has_unknown_shard_count_) {
      return {};
    }
    const bool needs_leader = !has_view_ && newest_replicas_.contains(0);
    const size_t node_count = std::ranges::count_if(storage_nodes_, [](const auto& entry) {
      return entry.second.info.state() != proto::NODE_STATE_RETIRED;
    });
    if (!needs_leader && 2 * refused_node_count_ <= std::min(node_count, kMaxNodeSampleSize)) {
      return make_error(
          ErrorCode::kConflict,
          "only {} witnesses answer whether a shard {} was added later, and {} are required: start "
          "the storage nodes, and repeat this command{}",
          witness_reply_counts_[group_count_], group_count_, kMinInformedWitnessCount,
          has_view_ ? ""
                    : ". If they run at new addresses, they need a leader to register: start every "
                      "node in the metadata nodes' metadata_addresses, or remove the dead ones "
                      "from that list and restart the others");
    }
    plan_.consequences.push_back(
        fmt::format("Too few storage nodes answer to exclude a shard {}. If it exists, start them "
                    "and its nodes first, or ALL ITS VOLUMES ARE LOST.",
                    group_count_));
    return {};
  }

  Task<Status> query_leader(uint32_t id) {
    proto::GroupLayout layout;
    layout.set_id(id);
    // The leader of a fork must not answer for a group whose newest replica follows another.
    const std::string& leader = newest_replicas_.at(id)->leader_address();
    for (const std::string& address : list_members(id)) {
      const ReplicaReport* const replica = survey_.find_replica(address, id);
      if (leader.empty() || replica == nullptr || replica->leader_address().empty() ||
          replica->leader_address() == leader) {
        layout.add_replica_addresses(address);
      }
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
    if (const auto state =
            response ? WitnessState::parse(*response) : std::unexpected(response.error())) {
      own_witnesses_.insert(node);
      ++witness_reply_counts_[id];
      witnessed_positions_[id] = std::max(witnessed_positions_[id], state->get_last_position());
      observe_index(state->position);
    } else if (has_error(response, ErrorCode::kPermissionDenied)) {
      foreign_witnesses_.insert(node);
    }
    co_return Status();
  }

  // Continuing from them gives up the changes of a working shard. So they are used only if the
  // command has no other purpose.
  Task<Status> find_returned_replicas() {
    bool has_other_purpose = false;
    for (uint32_t id = 0; id < group_count_; ++id) {
      CO_ASSIGN_OR_RETURN(const bool is_recovered, needs_recovery(id));
      has_other_purpose |= is_recovered;
    }
    if (has_other_purpose) {
      co_return Status();
    }
    for (ShardId shard(1); shard.value < group_count_; shard = shard + 1) {
      if (histories_.at(shard.value).phase() != proto::RECOVERY_PHASE_SUSPENDED) {
        continue;
      }
      const proto::GroupLayout& layout = layouts_.at(shard.value);
      if (select_returned_replicas(survey_, layout, 0).hosts.empty()) {
        continue;
      }
      CO_RETURN_IF_ERROR(check_metadata_releases(survey_));
      CO_ASSIGN_OR_RETURN(const proto::RecoverySourceIndex source,
                          co_await context_.cluster.call_shard(
                              shard, methods::kGetRecoverySource, proto::GetRecoverySourceRequest(),
                              {.deadline = get_time() + context_.query_timeout}));
      if (ReplicaSurvey replicas = select_returned_replicas(survey_, layout, source.index());
          source.has_index() && !replicas.hosts.empty()) {
        CO_RETURN_IF_ERROR(check_single_history(replicas));
        returned_replicas_[shard.value] = std::move(replicas);
      }
    }
    co_return Status();
  }

  // The present members stay, so that the new generation fences them.
  void plan_return(uint32_t id, std::vector<std::string>& members) {
    const ReplicaSurvey& replicas = returned_replicas_.at(id);
    const ReplicaReport* const newest = replicas.find_newest_replicas().at(id);
    for (const std::string& address : std::views::keys(replicas.hosts)) {
      members.push_back(address);
      if (replicas.find_replica(address, id) == newest) {
        plan_.groups.push_back({ShardId(id), RecoverySource::kReplica, address});
      }
    }
    plan_.consequences.push_back(fmt::format(
        "{} continues from the returned replica at {}, whose log ends at index {}. EVERY CHANGE "
        "SINCE ITS EARLIER RECOVERY IS LOST.",
        format_group(id), plan_.groups.back().address, newest->last_index()));
  }

  bool is_in_backup(uint32_t id) const {
    return plan_.backup != nullptr && id < plan_.backup->pieces.size();
  }

  bool is_restored(uint32_t id) const { return is_restore_ && is_in_backup(id); }

  bool is_located(uint32_t id) const { return !layouts_.at(id).replica_addresses().empty(); }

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
             !entry->second.awaited_witnesses().empty() ||
             entry->second.phase() == proto::RECOVERY_PHASE_RECONCILING ||
             raft::get_generation(entry->second.position()) <
                 raft::get_generation(layouts_.at(id).layout_version());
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

  // A node with another authority belongs to another cluster, or has missed a replacement of all
  // credentials. Fails if it may hold a replica that would be a better source for `group`.
  Status check_foreign_nodes(const RecoveredGroup& group) const {
    const uint32_t id = group.id.value;
    if (is_restored(id)) {
      return {};
    }
    // Any node may have received replicas since the backup.
    const bool are_members_known =
        group.source == RecoverySource::kReplica || plan_.groups.front().id != ShardId() ||
        (plan_.groups.front().source == RecoverySource::kReplica && is_located(id));
    const auto is_member = [&](const std::string& address) {
      return has_replica_at(layouts_.at(id), address) ||
             (newest_replicas_.contains(id) &&
              raft::find_member(newest_replicas_.at(id)->configuration(), address) != nullptr);
    };
    for (const auto& [address, host] : survey_.hosts) {
      if (has_foreign_authority(host) && (!are_members_known || is_member(address))) {
        return make_refusal_error(address, host.error());
      }
    }
    return {};
  }

  Status plan_group(uint32_t id) {
    std::vector<std::string> members = list_members(id);
    if (members.empty()) {
      return make_error(ErrorCode::kUnavailable,
                        "no metadata node with an undamaged disk answers: start them, on blank "
                        "disks if their own are lost");
    }
    ASSIGN_OR_RETURN(bool is_recovered, needs_recovery(id));
    if (returned_replicas_.contains(id)) {
      is_recovered = true;
      plan_return(id, members);
    } else if (is_recovered) {
      RecoveredGroup& group = plan_.groups.emplace_back(choose_source(id, members));
      RETURN_IF_ERROR(check_foreign_nodes(group));
      if (needs_position_limit(group)) {
        group.position_limit = witnessed_positions_[id];
      }
      if (id == 0 && group.source == RecoverySource::kNone) {
        return make_error(ErrorCode::kConflict,
                          "no running node has a replica of the cluster group: start one, or use "
                          "'caldera metadata restore'");
      }
      if (group.source == RecoverySource::kNone && cluster_uuid_.empty()) {
        return make_error(ErrorCode::kConflict,
                          "no node says where shard {} is: add its nodes to metadata_addresses, or "
                          "restart the nodes of the cluster group with this release",
                          id);
      }
      if (group.source == RecoverySource::kNone && !is_located(id) && !has_view_ &&
          !newest_replicas_.contains(0)) {
        return make_error(ErrorCode::kConflict,
                          "no node says where shard {} is, and its nodes cannot register while a "
                          "node in the metadata nodes' metadata_addresses is down: start that "
                          "node, or remove it from their metadata_addresses and restart them",
                          id);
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
    if (!is_restored(id) && newest_replicas_.contains(id) &&
        (!is_in_backup(id) || !lacks_backup_state(*newest_replicas_.at(id), *plan_.backup))) {
      for (const auto& [address, host] : survey_.hosts) {
        if (survey_.find_replica(address, id) == newest_replicas_.at(id)) {
          return {ShardId(id), RecoverySource::kReplica, address};
        }
      }
    }
    return {ShardId(id), is_in_backup(id) ? RecoverySource::kBackup : RecoverySource::kNone,
            *std::ranges::find_if(members, std::bind_front(&RecoveryPlanner::is_usable, this))};
  }

  bool needs_position_limit(const RecoveredGroup& group) const {
    const auto newest = newest_replicas_.find(group.id.value);
    const bool has_leader = newest != newest_replicas_.end() &&
                            !newest->second->leader_address().empty() &&
                            !newest->second->hard_state().has_predecessor();
    // An unfinished recovery that only another group's rollback has halted continues during this
    // one.
    const auto history = histories_.find(group.id.value);
    const bool awaits_other_group =
        history != histories_.end() &&
        history->second.phase() == proto::RECOVERY_PHASE_RECONCILING &&
        history->second.state() == proto::HistoryStatus::STATE_AWAITING_GROUPS;
    if (has_leader && (!newest->second->is_rolled_back() || awaits_other_group)) {
      return false;  // The operator replaces a group that is still advancing.
    }
    // Storage nodes with new addresses stay with another leader until the generation deposes it.
    const bool may_have_other_leader = has_leader || group.source == RecoverySource::kBackup;
    return group.id != ShardId() || !may_have_other_leader ||
           own_witnesses_.size() >= get_witness_quorum_size(kWitnessCount);
  }

  bool is_unknown_to_witnesses(uint32_t id) const {
    const auto reply_count = witness_reply_counts_.find(id);
    return reply_count != witness_reply_counts_.end() &&
           reply_count->second >= get_witness_quorum_size(kWitnessCount) &&
           witnessed_positions_.at(id) == 0;
  }

  std::string describe_loss(const RecoveredGroup& group, std::vector<std::string> members) const {
    const uint32_t id = group.id.value;
    // A cluster on blank disks may have formed more shards than the lost one had.
    if (group.source == RecoverySource::kNone && !newest_replicas_.contains(0) &&
        is_unknown_to_witnesses(id)) {
      return fmt::format("{} starts empty. Neither the backup nor a witness knows such a shard.",
                         format_group(id));
    }
    if (group.source == RecoverySource::kNone && !is_located(id) && !has_view_) {
      return fmt::format(
          "{} has no backup, and no node says where it is. Unless you add one of its nodes to "
          "metadata_addresses, ALL ITS VOLUMES ARE LOST.",
          format_group(id));
    }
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
    if (histories_.contains(id) && !histories_.at(id).awaited_witnesses().empty()) {
      const auto& names = histories_.at(id).awaited_witnesses();
      return text + fmt::format(" Any later change that only {} have seen is lost.",
                                format_name_list(std::vector(names.begin(), names.end())));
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
         "Reclamation is suspended until 'caldera metadata resume-reclamation'."});
  }

  Context context_;
  bool is_restore_;
  RecoveryPlan plan_;
  std::string cluster_uuid_;
  bool is_uuid_confirmed_ = false;
  bool has_view_ = false;
  bool has_unidentified_replica_ = false;
  bool has_unknown_shard_count_ = false;
  size_t refused_node_count_ = 0;
  std::set<NodeId> own_witnesses_;
  std::set<NodeId> foreign_witnesses_;  // Their disks belong to another cluster.
  HashMap<NodeId, StorageNode> storage_nodes_;
  uint32_t group_count_ = 1;
  uint32_t last_generation_ = 0;
  ReplicaSurvey survey_;
  // By group.
  std::map<uint32_t, proto::GroupLayout> layouts_;
  std::map<uint32_t, uint64_t> witnessed_positions_;  // The highest ones.
  std::map<uint32_t, size_t> witness_reply_counts_;
  std::map<uint32_t, const ReplicaReport*> newest_replicas_;
  std::map<uint32_t, ReplicaSurvey> returned_replicas_;
  std::map<uint32_t, proto::HistoryStatus> histories_;  // Of the groups that have a leader.
};

// A cluster group on blank disks may be forming, and still lack its identity or a shard's nodes.
// The groups of a recovery that has just failed may still be electing their leaders.
Task<Result<RecoveryPlan>> plan_recovery(Context context, const MetadataBackup* backup,
                                         bool is_restore) {
  RecoveryPlanner planner(context, backup, is_restore);
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await planner.make_plan());
  if (std::ranges::count(plan.groups, RecoverySource::kNone, &RecoveredGroup::source) == 0 &&
      (backup == nullptr || !planner.has_unidentified_replica()) &&
      !planner.has_unknown_shard_count() && !planner.has_starting_group(plan)) {
    co_return plan;
  }
  co_await sleep_for(kRegistrationDelay);
  RecoveryPlanner later_planner(context, backup, is_restore);
  co_return co_await later_planner.make_plan();
}

}  // namespace

Task<Result<RecoveryPlan>> plan_forced_quorum(Context context, const MetadataBackup* backup) {
  return plan_recovery(context, backup, false);
}

Task<Result<RecoveryPlan>> plan_metadata_restore(Context context, const MetadataBackup* backup) {
  return plan_recovery(context, backup, true);
}

}  // namespace caldera::management
