#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "management/volume_groups.h"

namespace caldera::cli {
namespace {

using management::VolumeGroup;

TableRow make_group_row(const VolumeGroup& group) {
  return {group.name, fmt::to_string(fmt::join(group.volumes, " "))};
}

Status run_set(const GlobalOptions& options, const VolumeGroup& group) {
  RETURN_IF_ERROR(run_operation(options, management::set_volume_group, group));
  print_change(options, "Set", "volume group", {group.name});
  return {};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto groups, run_operation(options, management::list_volume_groups));
  print_list(options, groups, {"NAME", "VOLUMES"}, make_group_row,
             management::make_volume_group_json);
  return {};
}

Status run_delete(const GlobalOptions& options, const VolumeGroup& group) {
  RETURN_IF_ERROR(run_operation(options, management::delete_volume_group, group.name));
  print_change(options, "Deleted", "volume group", {group.name});
  return {};
}

}  // namespace

void add_volume_group_commands(Command& program) {
  Command commands =
      program.add_group("volume-group", "Declare the disks of a VM, for snapshots at one instant");
  auto& group = commands.make_arguments<VolumeGroup>();
  commands.add_command("set", "Create a group, or replace its volumes", run_set, group)
      .add_text("NAME", group.name, "The group")
      .add_text_list("VOLUME", group.volumes, "All of its volumes");
  commands.add_command("list", "List the groups", run_list);
  commands.add_command("delete", "Delete a group, and keep its volumes", run_delete, group)
      .add_text("NAME", group.name, "The group");
}

}  // namespace caldera::cli
