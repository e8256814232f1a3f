#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "management/metadata_groups.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/shard_moves.h"

namespace caldera::cli {
namespace {

using management::GroupInfo;
using management::MetadataNodeInfo;

// A new replica receives the whole state of its group.
constexpr Duration kMoveTimeout = 1h;
// The removal of a shard copies its data.
constexpr Duration kRemovalTimeout = std::chrono::days(30);

struct Arguments {
  std::string name;
  std::string replacement;
  std::vector<std::string> addresses;
  bool is_confirmed = false;
  uint32_t voter_count = 0;
  uint32_t shard_count = 0;
  bool waits_until_converged = false;
};

TableRow make_node_row(const MetadataNodeInfo& node) {
  return {node.name, node.is_up ? "up" : "down",         node.address,
          node.rack, std::to_string(node.replica_count), std::to_string(node.leader_count)};
}

TableRow make_group_row(const GroupInfo& group) {
  const std::string settled_state = group.is_removed ? "removed" : "settled";
  return {group.name, group.is_converged ? settled_state : "changing", group.leader.value_or("-"),
          fmt::to_string(fmt::join(group.nodes, ",")),
          group.leaving_nodes.empty() ? "-" : fmt::to_string(fmt::join(group.leaving_nodes, ","))};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto nodes, run_operation(options, management::list_metadata_nodes));
  print_list(options, nodes, {"NAME", "STATUS", "ADDRESS", "RACK", "REPLICAS", "LEADERS"},
             make_node_row, management::make_metadata_node_json);
  return {};
}

Status run_groups(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto groups, run_operation(options, management::list_metadata_groups));
  print_list(options, groups, {"GROUP", "STATE", "LEADER", "NODES", "LEAVING"}, make_group_row,
             management::make_group_json);
  return {};
}

template <typename Operation, typename... Parameters>
Status run_change(const GlobalOptions& options, const Arguments& arguments, Operation operation,
                  const Parameters&... parameters) {
  std::vector<GroupInfo> previous_groups;
  if (arguments.waits_until_converged) {
    ASSIGN_OR_RETURN(previous_groups, run_operation(options, management::list_metadata_groups));
  }
  RETURN_IF_ERROR(run_operation(options, operation, parameters...));
  if (arguments.waits_until_converged) {
    for (GroupInfo& group : previous_groups) {
      std::erase(group.nodes, arguments.replacement);  // The command may be a repetition.
    }
    print_notice("Waiting until every group has its new replicas");
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kMoveTimeout), options,
                                      management::wait_until_change_finished, previous_groups));
  }
  return run_groups(options);
}

Status run_replace(const GlobalOptions& options, const Arguments& arguments) {
  return run_change(options, arguments, management::move_metadata_replicas, arguments.name,
                    arguments.replacement);
}

Status run_drain(const GlobalOptions& options, const Arguments& arguments) {
  return run_change(options, arguments, management::move_metadata_replicas, arguments.name,
                    std::nullopt);
}

Status run_rebalance(const GlobalOptions& options, const Arguments& arguments) {
  return run_change(options, arguments, management::rebalance_metadata, arguments.voter_count);
}

Status run_add_shards(const GlobalOptions& options, const Arguments& arguments) {
  return run_change(options, arguments, management::add_shards, arguments.shard_count);
}

Status run_remove_shard(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const ShardId shard, management::parse_shard_name(arguments.name));
  RETURN_IF_ERROR(run_operation(options, management::remove_shard, shard));
  if (arguments.waits_until_converged) {
    print_notice("Waiting until the other shards have its volumes and their data");
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kRemovalTimeout), options,
                                      management::wait_until_shard_empty, shard));
  }
  return run_groups(options);
}

Status run_declare_lost(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(confirm_action(
      fmt::format("discard any acknowledged write that only the metadata nodes at {} hold",
                  fmt::join(arguments.addresses, ", ")),
      arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::declare_replicas_lost, arguments.addresses));
  return run_groups(options);
}

}  // namespace

void add_metadata_commands(Command& program) {
  Command group = program.add_group("metadata", "Move metadata replicas, and add or remove shards");
  Arguments& arguments = group.make_arguments<Arguments>();
  const auto add_change = [&](const std::string& name, const std::string& description,
                              auto action) {
    return group.add_command(name, description, action, arguments)
        .add_flag("--wait", arguments.waits_until_converged,
                  "Return when the groups have finished");
  };

  group.add_command("list", "List the metadata nodes", run_list);
  group.add_command("groups", "List the cluster group and the shards", run_groups);
  add_change("replace", "Move all replicas of a node to another node", run_replace)
      .add_text("NODE", arguments.name, "The old node, running or not")
      .add_text("NEW_NODE", arguments.replacement, "The new node, which must be running");
  add_change("drain", "Spread the replicas of a node over the others", run_drain)
      .add_text("NODE", arguments.name, "The metadata node, running or not");
  add_change("rebalance", "Even out replicas and leaders over all nodes", run_rebalance)
      .add_count("--replicas", arguments.voter_count, "First grow each group to 3, 5 or 7 replicas",
                 3, management::kFullVoterCount);
  add_change("add-shards", "Add shards for new volumes", run_add_shards)
      .add_count("--total", arguments.shard_count, "The number of shards afterwards", 1,
                 kMaxShardCount, Presence::kRequired);
  add_change("remove-shard", "Move the volumes and the data of a shard to the others",
             run_remove_shard)
      .add_text("SHARD", arguments.name, "The shard, as N or shard-N");
  group
      .add_command("declare-lost", "Stop waiting for nodes that did not survive a power loss",
                   run_declare_lost, arguments)
      .add_text_list("ADDRESS", arguments.addresses, "The nodes, as 'caldera status' names them")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
  add_recovery_commands(group);
}

}  // namespace caldera::cli
