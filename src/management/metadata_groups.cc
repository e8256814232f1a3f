#include "management/metadata_groups.h"

#include <set>

#include "management/membership.h"
#include "management/recovery/replica_survey.h"
#include "management/requests.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"

namespace caldera::management {
namespace {

constexpr Duration kLeaderTimeout = 2s;
constexpr Duration kSettlePollInterval = 100ms;

MetadataNode make_metadata_node(const proto::ServiceHeartbeatRequest& registration, bool is_up) {
  const std::string& address = registration.raft_address();
  const std::string host = registration.host().empty()
                               ? parse_address(address).value_or(Address()).host
                               : registration.host();
  return {.name = registration.name().empty() ? address : registration.name(),
          .address = address,
          .host = host,
          .rack = registration.rack().empty() ? host : registration.rack(),
          .is_up = is_up};
}

// Returns one node for each address that is up or has a replica.
std::vector<MetadataNode> make_metadata_nodes(const proto::Membership& membership) {
  std::map<std::string, MetadataNode> nodes;
  for (const proto::GroupLayout& layout : membership.groups()) {
    for (const std::string& address : layout.replica_addresses()) {
      proto::ServiceHeartbeatRequest unregistered;
      unregistered.set_raft_address(address);
      nodes.emplace(address, make_metadata_node(unregistered, false));
    }
  }
  for (const proto::Membership::Service& service : membership.services()) {
    const auto& registration = service.registration();
    const auto known = nodes.find(registration.raft_address());
    if (registration.role() == proto::ServiceHeartbeatRequest::ROLE_METADATA &&
        (service.is_up() || (known != nodes.end() && !known->second.is_up))) {
      nodes[registration.raft_address()] = make_metadata_node(registration, service.is_up());
    }
  }
  std::set<std::string> storage_hosts;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    if (node.info().state() != proto::NODE_STATE_RETIRED && !node.is_replaced()) {
      storage_hosts.insert(canonicalize_domain_name(node.host()));
    }
  }
  DomainSpellings hosts;
  DomainSpellings racks;
  std::vector<MetadataNode> list;
  for (auto& [address, node] : nodes) {
    node.is_on_storage_host = storage_hosts.contains(canonicalize_domain_name(node.host));
    node.host = hosts.unify_name(node.host);
    node.rack = racks.unify_name(node.rack);
    list.push_back(std::move(node));
  }
  std::ranges::sort(list, {}, [](const MetadataNode& node) {
    return std::pair(node.name.size(), std::string_view(node.name));
  });
  return list;
}

Result<std::string> find_address(const std::vector<MetadataNode>& nodes, const std::string& name) {
  const auto node = std::ranges::find(nodes, name, &MetadataNode::name);
  if (node == nodes.end()) {
    return make_error(ErrorCode::kNotFound,
                      "no metadata node called '{}' is running or has replicas", name);
  }
  return node->address;
}

Task<std::vector<GroupInfo>> describe_groups(Context context, const proto::Membership& membership) {
  std::map<std::string, std::string> names;  // By address.
  for (const MetadataNode& node : make_metadata_nodes(membership)) {
    names.emplace(node.address, node.name);
  }
  context.deadline = std::min(context.deadline, get_time() + kLeaderTimeout);
  std::vector<Task<Result<proto::GroupHealth>>> calls;
  for (const proto::GroupLayout& layout : membership.groups()) {
    calls.push_back(load_group_health(context, ShardId(layout.id())));
  }
  const auto healths = co_await wait_for_all(std::move(calls));
  std::vector<GroupInfo> groups;
  for (const proto::GroupLayout& layout : membership.groups()) {
    GroupInfo& group = groups.emplace_back(format_group_name(layout.id()));
    group.is_converged = layout.is_converged();
    group.is_removed = std::ranges::count(membership.removed_shards(), layout.id()) != 0;
    const size_t voter_count = get_voter_addresses(layout).size();
    for (const std::string& address : layout.replica_addresses()) {
      (group.nodes.size() < voter_count ? group.nodes : group.leaving_nodes)
          .push_back(names.at(address));
    }
    if (const auto& health = healths[layout.id()];
        health && names.contains(health->leader_address())) {
      group.leader = names.at(health->leader_address());
    }
  }
  co_return groups;
}

bool has_had_replica(const raft::proto::HostReport& host) {
  return std::ranges::any_of(host.replicas(), [](const raft::proto::ReplicaReport& replica) {
    return replica.last_index() != 0 || replica.hard_state().removal_version() != 0;
  });
}

// A node counts as up for seconds after its stop, and so does a removed one for a new leader. A
// shard never forms without all of its first nodes. The operator has chosen `selected_name`, so
// it gets further attempts.
Task<std::vector<MetadataNode>> survey_metadata_nodes(Context context,
                                                      const proto::Membership& membership,
                                                      std::optional<std::string> selected_name) {
  std::vector<MetadataNode> nodes = make_metadata_nodes(membership);
  std::vector<std::string> addresses;
  std::ranges::transform(nodes, std::back_inserter(addresses), &MetadataNode::address);
  context.query_timeout = std::min(context.query_timeout, kLeaderTimeout);
  ReplicaSurvey survey = co_await survey_replicas_at(context, addresses);
  const auto is_awaited = [&](const MetadataNode& node) {
    return node.name == selected_name && node.is_up && survey.find_host(node.address) == nullptr;
  };
  // A connection that has just failed is not retried at once.
  const Instant retry_deadline = std::min(context.deadline, get_time() + 3 * kLeaderTimeout);
  while (std::ranges::any_of(nodes, is_awaited) && get_time() < retry_deadline) {
    co_await sleep_for(kSettlePollInterval);
    survey = co_await survey_replicas_at(context, addresses);
  }
  for (MetadataNode& node : nodes) {
    const raft::proto::HostReport* const host = survey.find_host(node.address);
    node.is_up = node.is_up && host != nullptr;
    node.is_drained =
        host != nullptr && has_had_replica(*host) &&
        std::ranges::none_of(membership.groups(), [&](const proto::GroupLayout& layout) {
          return std::ranges::count(get_voter_addresses(layout), node.address) != 0;
        });
  }
  co_return nodes;
}

// Records the layouts that `plan(planner, nodes)` changes. A shard that has not formed keeps its
// preferred leader, which is the replica that forms it.
template <typename Function>
Task<Status> change_layouts(Context context, Function plan,
                            std::optional<std::string> selected_name = {}) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  const std::vector<MetadataNode> nodes =
      co_await survey_metadata_nodes(context, membership, std::move(selected_name));
  std::vector<LayoutPlanner::Voters> groups;
  std::ranges::transform(membership.groups(), std::back_inserter(groups), get_voter_addresses);
  LayoutPlanner planner(nodes, groups);
  CO_RETURN_IF_ERROR(plan(planner, nodes));
  planner.balance_leaders();
  proto::SetGroupLayoutsRequest request;
  for (int id = 0; std::cmp_less(id, planner.get_groups().size()); ++id) {
    const LayoutPlanner::Voters& voters = planner.get_groups()[id];
    const bool is_new = id >= membership.groups_size();
    if (!is_new &&
        (is_formed(membership.groups(id)) ? voters == groups[id]
                                          : std::ranges::is_permutation(voters, groups[id]))) {
      continue;
    }
    proto::GroupLayout& layout = *request.add_groups();
    layout.set_id(id);
    layout.set_layout_version(is_new ? 1 : membership.groups(id).layout_version() + 1);
    layout.mutable_replica_addresses()->Add(voters.begin(), voters.end());
  }
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetGroupLayouts, request));
  co_return Status();
}

// Whether the group has exactly the members of `layout`, and only `excluded_names` that are down
// keep it from converging.
Task<bool> awaits_only_excluded_nodes(Context context, proto::GroupLayout layout,
                                      std::vector<std::string> excluded_names) {
  context.deadline = std::min(context.deadline, get_time() + kLeaderTimeout);
  const auto health = co_await load_group_health(context, ShardId(layout.id()));
  if (!health || health->learner_addresses().empty()) {
    co_return false;
  }
  const auto membership = co_await load_membership(context);
  if (!membership) {
    co_return false;
  }
  std::vector<std::string> addresses;
  for (const MetadataNode& node : make_metadata_nodes(*membership)) {
    if (!node.is_up && std::ranges::count(excluded_names, node.name) != 0 &&
        std::ranges::count(health->learner_addresses(), node.address) != 0) {
      addresses.push_back(node.address);
    }
  }
  if (std::cmp_less(addresses.size(), health->learner_addresses_size())) {
    co_return false;
  }
  std::ranges::transform(health->voters(), std::back_inserter(addresses),
                         &proto::GroupHealth::Voter::address);
  co_return std::ranges::is_permutation(addresses, get_voter_addresses(layout));
}

}  // namespace

std::string format_group_name(uint32_t id) {
  return id == 0 ? "cluster" : fmt::format("shard-{}", id);
}

Task<Result<std::vector<GroupInfo>>> list_metadata_groups(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  co_return co_await describe_groups(context, membership);
}

Task<Result<std::vector<MetadataNodeInfo>>> list_metadata_nodes(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  const std::vector<GroupInfo> groups = co_await describe_groups(context, membership);
  std::vector<MetadataNodeInfo> nodes;
  for (const MetadataNode& node : make_metadata_nodes(membership)) {
    MetadataNodeInfo& info = nodes.emplace_back(node);
    info.replica_count = std::ranges::count_if(membership.groups(), [&](const auto& layout) {
      return has_replica_at(layout, node.address);
    });
    info.leader_count = std::ranges::count(groups, std::optional(node.name), &GroupInfo::leader);
  }
  co_return nodes;
}

Task<Status> move_metadata_replicas(Context context, std::string name,
                                    std::optional<std::string> replacement) {
  if (replacement == name) {
    co_return make_error(ErrorCode::kInvalidArgument, "metadata node '{}' cannot replace itself",
                         name);
  }
  co_return co_await change_layouts(
      context,
      [&](LayoutPlanner& planner, const auto& nodes) -> Status {
        ASSIGN_OR_RETURN(const std::string source, find_address(nodes, name));
        std::optional<std::string> destination;
        if (replacement) {
          ASSIGN_OR_RETURN(destination, find_address(nodes, *replacement));
        }
        return planner.move_replicas(source, destination);
      },
      replacement);
}

Task<Status> rebalance_metadata(Context context, uint32_t voter_count) {
  if (voter_count != 0 && voter_count != 3 && voter_count != 5 && voter_count != kFullVoterCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "the replica count is {}, expected 3, 5 or 7",
                         voter_count);
  }
  co_return co_await change_layouts(context, [&](LayoutPlanner& planner, const auto&) -> Status {
    if (const size_t count = planner.get_groups().front().size();
        voter_count != 0 && voter_count < count) {
      return make_error(ErrorCode::kConflict, "groups of {} replicas cannot shrink to {}", count,
                        voter_count);
    }
    RETURN_IF_ERROR(planner.grow_groups(voter_count));
    planner.balance_replicas();
    return {};
  });
}

Task<Status> add_shards(Context context, uint32_t shard_count) {
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "the shard count is {}, expected 1 to {}",
                         shard_count, kMaxShardCount);
  }
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  const uint32_t group_count = membership.groups_size() - 1;
  const uint32_t active_count = group_count - membership.removed_shards_size();
  if (shard_count < active_count) {
    co_return make_error(
        ErrorCode::kConflict,
        "the cluster has {} shards, and cannot shrink to {}: use 'caldera metadata "
        "remove-shard'",
        active_count, shard_count);
  }
  for (uint32_t count = active_count; count < std::min(shard_count, group_count); ++count) {
    proto::RemoveShardRequest request;
    request.set_shard(membership.removed_shards(static_cast<int>(count - active_count)));
    request.set_is_reinstated(true);
    CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kRemoveShard, request));
  }
  co_return co_await change_layouts(context, [&](LayoutPlanner& planner, const auto&) {
    return planner.add_shards(shard_count);
  });
}

Task<Status> wait_until_groups_converged(Context context) {
  return wait_until_change_finished(context, {});
}

Task<Status> wait_until_change_finished(Context context, std::vector<GroupInfo> previous_groups) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
    std::vector<std::string> changing_names;
    const std::vector<proto::GroupLayout> layouts = context.cluster.get_group_layouts();
    for (const proto::GroupLayout& layout : layouts) {
      bool is_finished = layout.is_converged();
      if (!is_finished && layout.id() < previous_groups.size() &&
          !previous_groups[layout.id()].is_converged) {
        is_finished = co_await awaits_only_excluded_nodes(context, layout,
                                                          previous_groups[layout.id()].nodes);
      }
      if (!is_finished) {
        changing_names.push_back(format_group_name(layout.id()));
      }
    }
    if (changing_names.empty()) {
      const HistorySurvey::States states =
          co_await context.cluster.get_history_survey().load_states();
      for (uint32_t id = 0; id < states.size(); ++id) {
        if (states[id] && *states[id] < proto::HistoryStatus::STATE_CURRENT) {
          changing_names.push_back(format_group_name(id));
        }
      }
    }
    if (changing_names.empty()) {
      co_return Status();
    }
    if (get_time() + 2 * kSettlePollInterval >= context.deadline) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "these groups are still changing their replicas, or await their confirmation: {}",
          fmt::join(changing_names, ", "));
    }
    co_await sleep_for(kSettlePollInterval);
  }
}

}  // namespace caldera::management
