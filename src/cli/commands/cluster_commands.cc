#include <iostream>

#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/deployment/deployment_directory.h"
#include "cli/deployment/layout.h"
#include "cli/formation.h"
#include "cli/machine_keys.h"
#include "management/status.h"
#include "management/upgrade.h"

namespace caldera::cli {
namespace {

constexpr Duration kStartupTimeout = 10min;

struct Arguments {
  std::string inventory_path;
  std::string directory;
  bool is_confirmed = false;
};

TableRow make_files_row(const NodeFiles& files) {
  return {files.node->name, std::string(management::format_node_role(files.node->role)),
          files.is_new ? "new" : "changed", files.config_path.string()};
}

Json make_files_json(const NodeFiles& files) {
  return {{"name", files.node->name},
          {"role", management::format_node_role(files.node->role)},
          {"host", files.node->address.host},
          {"new", files.is_new},
          {"config", files.config_path.string()}};
}

Status print_changes(const GlobalOptions& options, const std::vector<NodeFiles>& changes) {
  print_list(options, changes, {"NAME", "ROLE", "FILES", "CONFIG"}, make_files_row,
             make_files_json);
  if (!std::cout.flush()) {
    return make_error(ErrorCode::kIo, "cannot write the list of files to stdout");
  }
  return {};
}

Result<std::vector<NodeFiles>> write_initial_files(const GlobalOptions& options,
                                                   const std::string& directory,
                                                   const Inventory& inventory) {
  ASSIGN_OR_RETURN(auto changes, create_deployment(directory, inventory));
  RETURN_IF_ERROR(print_changes(options, changes));
  return changes;
}

Result<std::vector<NodeFiles>> write_changed_files(const GlobalOptions& options,
                                                   const std::string& directory,
                                                   const Inventory& inventory) {
  return update_deployment(directory, inventory,
                           std::bind_front(print_changes, std::cref(options)));
}

template <auto write_deployment>
Status run_deployment(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Inventory inventory, load_inventory(arguments.inventory_path));
  // An unreachable DNS server would otherwise delay the command for every name.
  const auto resolve_host = [deadline =
                                 std::chrono::steady_clock::now() + 5s](const Address& address) {
    return std::chrono::steady_clock::now() < deadline ? resolve_canonical_host(address)
                                                       : canonicalize_domain_name(address.host);
  };
  ASSIGN_OR_RETURN(const std::vector<std::string> warnings,
                   check_layout(inventory.nodes, resolve_host));
  ASSIGN_OR_RETURN(const auto changes, write_deployment(options, arguments.directory, inventory));
  for (const std::string& warning : warnings) {
    print_notice("Warning: " + warning);
  }
  if (!changes.empty()) {
    print_notice(
        "Copy the directory of each listed file to /etc/caldera on its host, and start or restart "
        "caldera-ROLE@NAME there.");
  }
  return {};
}

Status run_wait(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const Inventory inventory, load_inventory(arguments.inventory_path));
  std::vector<std::string> names;
  std::map<std::string, std::string> addresses;
  for (const InventoryNode& node : inventory.nodes) {
    names.push_back(node.name);
    addresses[node.name] = format_address(node.address);
  }
  const auto wait_for_nodes = [&](management::Context context, EventLoop&) {
    return run_with_formation(context, options.config_path,
                              management::wait_until_ready_at_addresses(context, addresses));
  };
  RETURN_IF_ERROR(run_with_cluster(options.get_timeout(kStartupTimeout), options, wait_for_nodes));
  print_change(options, "Up:", "node", names);
  return {};
}

Status run_form(const GlobalOptions& options, const Arguments& /*arguments*/) {
  RETURN_IF_ERROR(run_operation(options, form_cluster, options.config_path));
  if (options.prints_json) {
    print_json({{"is_formed", true}});
  } else {
    print_line("The cluster is formed");
  }
  return {};
}

Status run_finalize_upgrade(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(
      confirm_action(fmt::format("activate format version {}, which earlier releases cannot read",
                                 kNewestFormatVersion),
                     arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::finalize_upgrade));
  if (options.prints_json) {
    print_json({{"format_version", kNewestFormatVersion}});
  } else {
    print_line(fmt::format("Format version {} is active.", kNewestFormatVersion));
  }
  return {};
}

}  // namespace

void add_cluster_commands(Command& program) {
  Command group =
      program.add_group("cluster", "Create, extend and upgrade a cluster on several hosts");
  Arguments& arguments = group.make_arguments<Arguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (*action)(const GlobalOptions&, const Arguments&)) {
    return group.add_command(name, description, action, arguments)
        .add_text("INVENTORY", arguments.inventory_path,
                  "A file with the line NAME ROLE HOST:PORT [KEY=VALUE]... for every node");
  };

  add_command("init", "Write the credentials and configuration files of a new cluster",
              run_deployment<write_initial_files>)
      .add_text("--dir", arguments.directory, "The output directory");
  add_command("join", "Write the files of the nodes that were added to the inventory, or changed",
              run_deployment<write_changed_files>)
      .add_text("--dir", arguments.directory, "The output directory of 'cluster init'");
  add_command("wait", "Return when every node of the inventory is up", run_wait);
  add_restart_command(group);
  group.add_command("form", "Let nodes on blank disks serve as a new cluster", run_form, arguments);
  group
      .add_command("finalize-upgrade", "Activate the newest format, once every node supports it",
                   run_finalize_upgrade, arguments)
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
}

}  // namespace caldera::cli
