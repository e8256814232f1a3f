#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/terminal.h"
#include "management/json.h"
#include "management/recovery/recovery.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

using management::MetadataBackup;
using management::RecoveryPlan;

// For the state of all groups.
constexpr Duration kTransferTimeout = 1h;

struct Arguments {
  std::string path;
  std::optional<std::string> backup_path;
  bool is_confirmed = false;
  bool is_dry_run = false;
};

struct BackupFile {
  MappedFile file;
  MetadataBackup backup;
};

Result<BackupFile> open_backup(const std::string& path) {
  ASSIGN_OR_RETURN(MappedFile file, map_file(path));
  ASSIGN_OR_RETURN(MetadataBackup backup, management::parse_metadata_backup(file.contents));
  RETURN_IF_ERROR(management::verify_metadata_backup(backup));
  return BackupFile{std::move(file), std::move(backup)};
}

Status run_verify_backup(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const BackupFile opened, open_backup(arguments.path));
  const proto::MetadataBackupManifest& manifest = opened.backup.manifest;
  const std::string time =
      management::format_time(WallTime(std::chrono::milliseconds(manifest.start_time_ms())));
  const uint64_t volume_count = manifest.groups(0).volume_count();
  const int shard_count = manifest.groups_size() - 1;
  if (options.prints_json) {
    print_json({{"path", arguments.path},
                {"created_at", time},
                {"size_bytes", opened.file.contents.size()},
                {"shard_count", shard_count},
                {"volume_count", volume_count}});
  } else {
    print_line(fmt::format("{} is a verified backup of {} volumes in {} shards, made at {}",
                           arguments.path, volume_count, shard_count, time));
  }
  return {};
}

// Returns an empty string if `path` is absent, empty or a damaged metadata backup. kAlreadyExists:
// it is another kind of file.
Result<std::string> read_cluster_uuid(const std::string& path) {
  if (std::error_code error; !is_present(path) || std::filesystem::is_empty(path, error)) {
    return std::string();
  }
  ASSIGN_OR_RETURN(const MappedFile file, map_file(path));
  if (!management::has_metadata_backup_trailer(file.contents)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} exists, and is not a metadata backup, or is a truncated one: choose "
                      "another file, or delete it",
                      path);
  }
  const Result<MetadataBackup> backup = management::parse_metadata_backup(file.contents);
  return backup ? backup->manifest.cluster_uuid() : std::string();
}

Task<Status> back_up_same_cluster(management::Context context, std::string path,
                                  std::string replaced_uuid, management::BackupSink sink) {
  CO_RETURN_IF_ERROR(co_await management::back_up_metadata(context, std::move(sink)));
  if (!replaced_uuid.empty() && replaced_uuid != context.cluster.get_cluster_uuid()) {
    co_return make_error(ErrorCode::kConflict,
                         "{} is a backup of another cluster, and is kept: choose another file",
                         path);
  }
  co_return Status();
}

Status run_backup(const GlobalOptions& options, const Arguments& arguments) {
  std::error_code error;
  // The new file replaces the target of a symbolic link.
  std::filesystem::path target_path = arguments.path;
  if (std::filesystem::is_symlink(target_path, error)) {
    target_path = std::filesystem::canonical(target_path, error);
    if (error) {
      return make_system_error(error.value(), "cannot resolve the symbolic link " + arguments.path);
    }
  }
  if (is_present(arguments.path) && !std::filesystem::is_regular_file(arguments.path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a regular file", arguments.path);
  }
  ASSIGN_OR_RETURN(const std::string replaced_uuid, read_cluster_uuid(arguments.path));
  const auto write_backup = [&](const FileAppender& append) {
    return run_operation_for(options.get_timeout(kTransferTimeout), options, back_up_same_cluster,
                             arguments.path, replaced_uuid, append);
  };
  RETURN_IF_ERROR(stream_to_file(target_path, write_backup, kPrivateFileMode));
  return run_verify_backup(options, arguments);
}

void print_outcome(const GlobalOptions& options, const RecoveryPlan& plan, bool is_executed) {
  if (options.prints_json) {
    print_json(management::make_recovery_json(plan, is_executed));
  } else if (is_executed) {
    print_line(
        fmt::format("Generation {} serves. Run 'caldera check', attach the volumes again, "
                    "and then run 'caldera metadata resume-reclamation'",
                    plan.request.generation()));
  } else if (plan.groups.empty()) {
    print_line("Every metadata group has a quorum, and none is rolled back. Nothing was changed");
  }
}

template <auto make_plan>
Status recover_metadata(const GlobalOptions& options, const Arguments& arguments,
                        const std::optional<std::string>& backup_path) {
  BackupFile opened;
  if (backup_path) {
    ASSIGN_OR_RETURN(opened, open_backup(*backup_path));
  }
  const auto load_plan = [&] {
    return run_operation_for(kTransferTimeout, options, make_plan,
                             backup_path ? &opened.backup : nullptr);
  };
  ASSIGN_OR_RETURN(const RecoveryPlan plan, load_plan());
  for (const std::string& sentence : plan.consequences) {
    print_notice(sentence);
  }
  const bool is_executed = !plan.groups.empty() && !arguments.is_dry_run;
  if (is_executed && !arguments.is_confirmed) {
    RETURN_IF_ERROR(confirm_action("give up these changes", false));
    ASSIGN_OR_RETURN(const RecoveryPlan current_plan, load_plan());
    if (current_plan.consequences != plan.consequences) {
      return make_error(ErrorCode::kConflict, "the replicas have changed: repeat the command");
    }
  }
  if (is_executed) {
    RETURN_IF_ERROR(run_operation_for(options.get_timeout(kTransferTimeout), options,
                                      management::execute_recovery, plan));
  }
  print_outcome(options, plan, is_executed);
  return {};
}

Status run_restore(const GlobalOptions& options, const Arguments& arguments) {
  return recover_metadata<management::plan_metadata_restore>(options, arguments, arguments.path);
}

Status run_force_quorum(const GlobalOptions& options, const Arguments& arguments) {
  return recover_metadata<management::plan_forced_quorum>(options, arguments,
                                                          arguments.backup_path);
}

Status run_resume_reclamation(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(confirm_action("delete all data that the recovered metadata does not reference",
                                 arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::resume_reclamation));
  if (options.prints_json) {
    print_json({{"is_reclamation_suspended", false}});
  } else {
    print_line("Reclamation runs");
  }
  return {};
}

}  // namespace

void add_recovery_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  const auto add_destructive = [&](const std::string& name, const std::string& description,
                                   auto action) {
    return group.add_command(name, description, action, arguments)
        .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
  };
  const std::string dry_run_description = "Only say what may be lost";

  group.add_command("backup", "Copy the state of all groups to a file", run_backup, arguments)
      .add_text("FILE", arguments.path, "Replaced atomically. It contains attachment secrets");
  group
      .add_command("verify-backup", "Check a backup without a cluster", run_verify_backup,
                   arguments)
      .add_text("FILE", arguments.path, "The backup");
  add_destructive("restore", "Return all groups to a backup", run_restore)
      .add_text("FILE", arguments.path, "The backup")
      .add_flag("--dry-run", arguments.is_dry_run, dry_run_description);
  add_destructive("force-quorum", "Continue halted groups from their surviving replicas",
                  run_force_quorum)
      .add_optional_text("--backup", arguments.backup_path, "For groups without any replica")
      .add_flag("--dry-run", arguments.is_dry_run, dry_run_description);
  add_destructive("resume-reclamation", "Free space again after a restore or a forced quorum",
                  run_resume_reclamation);
}

}  // namespace caldera::cli
