#include "metadata/cluster/cluster_history.h"

#include <ranges>

namespace caldera {
namespace {

constexpr size_t kMaxForeignNodeCount = 1024;
constexpr Duration kForeignNodeTimeout = 10s;
constexpr Duration kFormationTimeout = 3s;

bool is_unformed(const ClusterContext& context) {
  return context.get_state().generation == 0 && context.machine.is_provisional();
}

// Blank storage disks confirm any history, so a few of them must not establish a new cluster.
bool has_initial_hosts(const ClusterContext& context) {
  if (!context.options.requires_witnesses || !is_unformed(context)) {
    return true;
  }
  std::set<HostId> hosts;
  for (const auto& [id, record] : context.get_state().nodes.get_storage_nodes()) {
    if (hosts.size() >= context.options.initial_storage_host_count) {
      break;
    }
    hosts.insert(get_host_id(id));
  }
  return hosts.size() >= context.options.initial_storage_host_count;
}

}  // namespace

ClusterHistory::ClusterHistory(const ClusterContext& context)
    : context_(context),
      guard_({.replica = context.group,
              .requires_witnesses = context.options.requires_witnesses,
              .get_history = [&context]() -> const History& { return context.get_state().history; },
              .propose_change = std::bind_front(&ClusterHistory::propose_change, this)},
             context.cluster) {}

Task<Status> ClusterHistory::propose_change(proto::ChangeHistoryRequest change) {
  while (change.has_needs_confirmation() && !change.needs_confirmation() &&
         (!has_initial_hosts(context_) || awaits_formation())) {
    co_await context_.machine.wait_for_change(get_time() + context_.options.liveness_interval);
  }
  proto::ClusterCommand command;
  *command.mutable_change_history() = std::move(change);
  co_return co_await propose_cluster_command(context_.group, std::move(command));
}

bool ClusterHistory::awaits_formation() const {
  return context_.options.requires_formation_request && is_unformed(context_) &&
         get_time() > formation_deadline_;
}

Status ClusterHistory::request_formation() {
  if (!is_unformed(context_)) {
    return {};
  }
  formation_deadline_ = get_time() + kFormationTimeout;
  RETURN_IF_ERROR(check_established());
  return make_error(ErrorCode::kOverloaded, "the storage nodes have not confirmed the new cluster");
}

proto::HistoryStatus ClusterHistory::get_status() {
  forget_stopped_nodes();
  proto::HistoryStatus status = guard_.get_status();
  for (const auto& [name, node] : foreign_nodes_) {
    status.add_foreign_nodes(name);
  }
  status.set_awaits_formation(awaits_formation());
  if (!check_established() && guard_.check_not_rolled_back()) {
    status.set_state(proto::HistoryStatus::STATE_AWAITING_WITNESSES);
  }
  return status;
}

Status ClusterHistory::check_current() const {
  RETURN_IF_ERROR(guard_.check_current());
  return check_established();
}

Status ClusterHistory::check_not_replaced() const {
  ClusterClient& cluster = context_.cluster;
  const uint32_t generation = raft::get_generation(context_.group.get_term());
  if (check_not_rolled_back() || cluster.get_group_layouts().empty() ||
      raft::get_generation(cluster.get_group_layouts().front().layout_version()) <= generation) {
    return {};
  }
  return std::unexpected(
      Error{ErrorCode::kNotLeader,
            fmt::format("a recovery has replaced generation {} of the cluster group", generation),
            format_address(cluster.get_cluster_group().get_presumed_leader())});
}

// Fails if this cluster may have formed on blank disks in place of another one.
Status ClusterHistory::check_established() const {
  const auto foreign_count =
      std::ranges::count_if(std::views::values(foreign_nodes_), &ForeignNode::is_running);
  if (!context_.machine.has_had_volume() && std::cmp_greater(foreign_count, kParityFragmentCount)) {
    return make_error(ErrorCode::kOverloaded,
                      "the metadata is blank, and {} storage nodes belong to another cluster: see "
                      "'caldera status'",
                      foreign_count);
  }
  if (awaits_formation()) {
    return make_error(
        ErrorCode::kOverloaded,
        "the metadata is blank, and no cluster has been formed: see 'caldera status'");
  }
  if (!has_initial_hosts(context_)) {
    return make_error(
        ErrorCode::kOverloaded,
        "a new cluster serves only once it has {} storage hosts: see 'caldera status'",
        context_.options.initial_storage_host_count);
  }
  return {};
}

std::set<std::string> ClusterHistory::list_foreign_clusters() const {
  std::set<std::string> uuids;
  for (const auto& [name, node] : foreign_nodes_) {
    if (node.is_running()) {
      uuids.insert(node.cluster_uuid);
    }
  }
  return uuids;
}

Status ClusterHistory::admit_disk(proto::RegisterStorageNodeRequest& request) {
  const ClusterState& state = context_.get_state();
  forget_stopped_nodes();
  // An empty disk may have its identity from old or blank metadata disks that ran for a while.
  if (request.space().used_bytes() == 0 && check_current() &&
      (request.stored_cluster_uuid() != state.cluster_uuid ||
       state.nodes.find_disk(request.disk_uuid()) == nullptr)) {
    request.clear_stored_node();
  }
  if (request.stored_node() != 0 && request.stored_cluster_uuid() != state.cluster_uuid) {
    if (foreign_nodes_.size() < kMaxForeignNodeCount) {
      foreign_nodes_[request.name()] = {request.stored_cluster_uuid(),
                                        get_time() + kForeignNodeTimeout};
    }
    return make_error(ErrorCode::kConflict,
                      "the disk of storage node '{}' belongs to cluster {:02x}, but the metadata "
                      "nodes hold cluster {:02x}: see 'caldera status'",
                      request.name(), fmt::join(to_bytes(request.stored_cluster_uuid()), ""),
                      fmt::join(to_bytes(state.cluster_uuid), ""));
  }
  request.clear_stored_cluster_uuid();
  if (state.nodes.get_storage_nodes().contains(NodeId(request.stored_node()))) {
    request.clear_stored_node();
    if (state.nodes.find_disk(request.disk_uuid()) != nullptr) {
      return {};
    }
  }
  // Writers would use the identifier from an old copy of this group after the current one returns.
  // Without enough other disks to confirm the group, only the operator can admit a replacement.
  const bool may_confirm_group =
      request.accepts_data_loss() &&
      guard_.get_status().state() == proto::HistoryStatus::STATE_AWAITING_WITNESSES;
  if (state.nodes.find_storage_node(request.name()) != nullptr &&
      state.nodes.find_disk(request.disk_uuid()) == nullptr && !may_confirm_group) {
    if (const Status status = guard_.check_current(); !status) {
      return make_error(ErrorCode::kConflict, "storage node '{}' cannot replace its disk: {}",
                        request.name(), status.error());
    }
  }
  // A blank disk would get an identifier that another node has in the cluster of those disks.
  if (!check_current() && foreign_nodes_.size() > kFragmentCount - kDataFragmentCount) {
    return make_error(ErrorCode::kConflict,
                      "storage node '{}' cannot join while {} others belong to another cluster: "
                      "see 'caldera status'",
                      request.name(), foreign_nodes_.size());
  }
  // An unknown identifier suggests a rollback, unless a recovery explains it or the witnesses
  // exclude one. In the latter case an old copy of this group has assigned it.
  const bool may_adopt_identifier =
      state.generation != 0 || (state.format_version >= kFormatVersion2 && guard_.check_current());
  if (!guard_.check_not_rolled_back() || (request.stored_node() != 0 && !may_adopt_identifier)) {
    return make_error(ErrorCode::kConflict,
                      "storage node '{}' cannot join, because the metadata was rolled back: see "
                      "'caldera status'",
                      request.name());
  }
  return {};
}

void ClusterHistory::forget_stopped_nodes() {
  std::erase_if(foreign_nodes_, [](const auto& entry) { return !entry.second.is_running(); });
}

}  // namespace caldera
