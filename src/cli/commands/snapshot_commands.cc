#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/size.h"
#include "management/snapshots.h"

namespace caldera::cli {
namespace {

using management::parse_snapshot_names;
using management::SnapshotInfo;
using management::SnapshotName;

struct Arguments {
  std::vector<std::string> names;
  std::string name;
  std::optional<std::string> volume;
  bool includes_all_volumes = false;
  bool is_atomic = false;
  bool is_resumed = false;
  bool is_confirmed = false;
};

TableRow make_snapshot_row(const SnapshotInfo& snapshot) {
  return {management::format_snapshot_name({snapshot.volume, snapshot.name}),
          format_size(snapshot.size_bytes), snapshot.gateway.value_or("-"),
          management::format_time(snapshot.created_at)};
}

// Runs `operation` on the one snapshot name in `names`, and prints how many volumes it affected.
Status run_on_all_volumes(const GlobalOptions& options, const std::vector<std::string>& names,
                          std::string_view verb,
                          Task<Result<uint64_t>> (*operation)(management::Context, std::string)) {
  if (names.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "--all takes one snapshot name, but got the {}",
                      describe_names("name", names));
  }
  ASSIGN_OR_RETURN(const uint64_t volume_count, run_operation(options, operation, names[0]));
  if (options.prints_json) {
    print_json(management::make_snapshot_set_json(names[0], volume_count));
  } else {
    print_line(fmt::format("{} snapshot {} of {} volumes", verb, names[0], volume_count));
  }
  return {};
}

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.includes_all_volumes && arguments.is_atomic) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--all is atomic only within each shard, so it excludes --atomic");
  }
  if (arguments.includes_all_volumes) {
    return run_on_all_volumes(options, arguments.names, "Created",
                              arguments.is_resumed ? management::resume_snapshot_of_all_volumes
                                                   : management::create_snapshot_of_all_volumes);
  }
  if (arguments.is_resumed) {
    return make_error(ErrorCode::kInvalidArgument, "--resume requires --all");
  }
  ASSIGN_OR_RETURN(const auto names, parse_snapshot_names(arguments.names));
  RETURN_IF_ERROR(run_operation(
      options,
      arguments.is_atomic ? management::create_atomic_snapshots : management::create_snapshots,
      names));
  print_change(options, "Created", "snapshot", arguments.names);
  return {};
}

Status run_list(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto snapshots,
                   run_operation(options, management::list_snapshots, arguments.volume));
  print_list(options, snapshots, {"NAME", "SIZE", "GATEWAY", "CREATED"}, make_snapshot_row,
             management::make_snapshot_json);
  return {};
}

Status run_rollback(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const SnapshotName name, management::parse_snapshot_name(arguments.name));
  RETURN_IF_ERROR(confirm_action(
      fmt::format("replace the contents of volume {} with snapshot {}", name.volume, name.snapshot),
      arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::roll_back_snapshot, name));
  print_change(options, "Rolled back to", "snapshot", {arguments.name});
  return {};
}

Status run_delete(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.includes_all_volumes) {
    RETURN_IF_ERROR(confirm_action(
        fmt::format("delete {} of every volume", describe_names("snapshot", arguments.names)),
        arguments.is_confirmed));
    return run_on_all_volumes(options, arguments.names, "Deleted",
                              management::delete_snapshot_of_all_volumes);
  }
  ASSIGN_OR_RETURN(const auto names, parse_snapshot_names(arguments.names));
  RETURN_IF_ERROR(confirm_action("delete " + describe_names("snapshot", arguments.names),
                                 arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::delete_snapshots, names));
  print_change(options, "Deleted", "snapshot", arguments.names);
  return {};
}

}  // namespace

void add_snapshot_commands(Command& program) {
  Command group = program.add_group("snapshot", "Create, attach and delete snapshots");
  Arguments& arguments = group.make_arguments<Arguments>();
  const std::string names_description = "The snapshots, as VOLUME@SNAPSHOT";

  group.add_command("create", "Take snapshots", run_create, arguments)
      .add_text_list("NAME", arguments.names, names_description + ", or one SNAPSHOT with --all")
      .add_flag("--all", arguments.includes_all_volumes, "Take a snapshot of every volume")
      .add_flag("--resume", arguments.is_resumed, "With --all: take only those that are missing")
      .add_flag("--atomic", arguments.is_atomic, "Take all snapshots at one instant, or fail");
  add_snapshot_attachment_commands(group);
  group.add_command("list", "List snapshots", run_list, arguments)
      .add_optional_text("VOLUME", arguments.volume, "The volume (default: all)");
  group.add_command("rollback", "Return a detached volume to a snapshot", run_rollback, arguments)
      .add_text("NAME", arguments.name, "The snapshot, as VOLUME@SNAPSHOT")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
  group.add_command("delete", "Delete snapshots; clones keep their data", run_delete, arguments)
      .add_text_list("NAME", arguments.names, names_description + ", or one SNAPSHOT with --all")
      .add_flag("--all", arguments.includes_all_volumes, "Delete that snapshot of every volume")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
  add_snapshot_content_commands(group);
}

}  // namespace caldera::cli
