#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/duration.h"
#include "cli/size.h"
#include "management/trash.h"

namespace caldera::cli {
namespace {

using management::TrashEntry;

struct Arguments {
  std::vector<std::string> names;
  std::string name;
  std::optional<std::string> new_name;
  std::optional<std::string> keep_duration;
  bool may_leave_schedules = false;
  bool is_confirmed = false;
};

TableRow make_entry_row(const TrashEntry& entry) {
  return {entry.name,
          format_size(entry.volume.size_bytes),
          std::to_string(entry.volume.snapshot_count),
          format_size(entry.volume.get_total_used_bytes()),
          management::format_time(entry.deletion_time),
          management::format_time(entry.expiry_time)};
}

Status run_move(const GlobalOptions& options, const Arguments& arguments) {
  uint32_t keep_seconds = management::kDefaultTrashSeconds;
  if (arguments.keep_duration) {
    ASSIGN_OR_RETURN(keep_seconds, parse_duration_seconds(*arguments.keep_duration));
  }
  RETURN_IF_ERROR(run_operation(options, management::move_to_trash, arguments.names, keep_seconds));
  print_change(options,
               fmt::format("Moved to the trash for {}:", format_duration_seconds(keep_seconds)),
               "volume", arguments.names);
  return {};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto entries, run_operation(options, management::list_trash));
  print_list(options, entries, {"NAME", "SIZE", "SNAPSHOTS", "USED", "DELETED", "EXPIRES"},
             make_entry_row, management::make_trash_entry_json);
  return {};
}

Status run_restore(const GlobalOptions& options, const Arguments& arguments) {
  const auto restore = arguments.may_leave_schedules ? management::restore_from_trash
                                                     : management::restore_within_schedules;
  RETURN_IF_ERROR(run_operation(options, restore, arguments.name, arguments.new_name));
  const std::string former_name = arguments.name.substr(0, arguments.name.find(':'));
  print_change(options, "Restored", "volume", {arguments.new_name.value_or(former_name)});
  return {};
}

Status run_delete(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(confirm_action(
      fmt::format("delete {} from the trash", describe_names("volume", arguments.names)),
      arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::delete_from_trash, arguments.names));
  print_change(options, "Deleted", "volume", arguments.names);
  return {};
}

}  // namespace

void add_trash_commands(Command& program) {
  Command group = program.add_group("trash", "Delete volumes so that they can be restored");
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("move", "Move volumes with their snapshots to the trash", run_move, arguments)
      .add_text_list("NAME", arguments.names, "The volumes, which must be detached")
      .add_optional_text("--keep", arguments.keep_duration,
                         "The time until they are deleted, such as 12h or 30d (default: 7d)");
  group.add_command("list", "List the volumes in the trash", run_list);
  group.add_command("restore", "Restore a volume with its snapshots", run_restore, arguments)
      .add_text("NAME", arguments.name, "Its former name, or NAME:ID as listed")
      .add_optional_text("--as", arguments.new_name, "Its new name (default: the former one)")
      .add_flag("--leave-schedules", arguments.may_leave_schedules,
                "Also if a schedule then no longer selects the volume");
  group.add_command("delete", "Delete volumes in the trash at once", run_delete, arguments)
      .add_text_list("NAME", arguments.names, "Their former names, or NAME:ID as listed")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
}

}  // namespace caldera::cli
