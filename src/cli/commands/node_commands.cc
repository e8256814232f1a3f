#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/nodes.h"

namespace caldera::cli {
namespace {

using management::NodeInfo;

// The duration of a drain grows with the stored data.
constexpr Duration kDrainTimeout = std::chrono::days(30);

struct Arguments {
  std::string name;
  bool waits_until_drained = false;
};

TableRow make_node_row(const NodeInfo& node) {
  const bool has_space = node.role == management::NodeRole::kStorage;
  return {node.name,
          std::string(management::format_node_role(node.role)),
          node.is_up ? "up" : "down",
          std::string(management::format_node_state(node.state)),
          node.address.empty() ? "-" : node.address,
          node.rack.empty() ? "-" : node.rack,
          has_space ? format_size(node.used_bytes) : "-",
          has_space ? format_size(node.capacity_bytes) : "-"};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto nodes, run_operation(options, management::list_nodes));
  print_list(options, nodes,
             {"NAME", "ROLE", "STATUS", "STATE", "ADDRESS", "RACK", "USED", "CAPACITY"},
             make_node_row, management::make_node_json);
  return {};
}

Status run_drain(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(run_operation(options, management::start_drain, arguments.name));
  if (arguments.waits_until_drained) {
    print_notice(fmt::format("Waiting until no map references {}", arguments.name));
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kDrainTimeout), options,
                                      management::wait_until_drained, arguments.name));
  }
  print_change(options, arguments.waits_until_drained ? "Drained" : "Started to drain", "node",
               {arguments.name});
  return {};
}

Status run_remove(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(run_operation(options, management::remove_node, arguments.name));
  print_change(options, "Removed", "node", {arguments.name});
  return {};
}

}  // namespace

void add_node_commands(Command& program) {
  Command group = program.add_group("node", "List, drain and remove nodes");
  Arguments& arguments = group.make_arguments<Arguments>();

  group.add_command("list", "List the nodes of the cluster", run_list);
  group.add_command("drain", "Move all fragments off a storage node", run_drain, arguments)
      .add_text("NODE", arguments.name, "The storage node")
      .add_flag("--wait", arguments.waits_until_drained, "Return when no map references the node");
  group.add_command("remove", "Unregister a stopped gateway or worker", run_remove, arguments)
      .add_text("NODE", arguments.name, "The gateway or worker");
}

}  // namespace caldera::cli
