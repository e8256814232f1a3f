#include "cli/commands/repository_commands.h"

#include "backup/backup_catalog.h"
#include "backup/backup_creation.h"
#include "backup/backup_download.h"
#include "backup/cluster_snapshot.h"
#include "backup/s3_store.h"
#include "backup/thread_pool.h"
#include "backup/volume_history.h"
#include "cli/cluster_operation.h"
#include "cli/commands/reports.h"
#include "cli/config/s3_config.h"
#include "cli/size.h"
#include "cli/transfer.h"
#include "management/backups.h"
#include "management/object_ids.h"
#include "management/targets.h"

namespace caldera::cli {
namespace {

using backup::Repository;
using backup::format::Backup;
using management::Context;
using management::Interruption;
using management::run_until_interrupted;

struct Arguments : RepositoryArguments {
  std::optional<std::string> volume;
  uint32_t remaining_count = 0;
  bool is_confirmed = false;
};

// An address that ends with VOLUME@SNAPSHOT selects one backup of the repository before it.
struct RepositoryLocation {
  S3Config config;
  S3Address address;
  std::optional<management::SnapshotName> backup;
};

enum class Selection { kRepository, kBackup, kEither };

Result<RepositoryLocation> locate_repository(const GlobalOptions& options,
                                             const RepositoryArguments& arguments,
                                             Selection selection) {
  RepositoryLocation location;
  std::string path = arguments.path;
  if (const size_t slash = path.rfind('/'), at = path.find('@', slash);
      selection != Selection::kRepository && at != std::string::npos) {
    location.backup = {path.substr(slash + 1, at - slash - 1), path.substr(at + 1)};
    path.resize(slash);
  } else if (selection == Selection::kBackup) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid backup {:?}: expected s3://BUCKET/PREFIX/VOLUME@SNAPSHOT, as in "
                      "'caldera backup list'",
                      path);
  }
  ASSIGN_OR_RETURN(location.address, parse_repository_address(path));
  ASSIGN_OR_RETURN(location.config, load_s3_config(arguments.s3_config_path, KeyUse::kRequired));
  location.config.options.timeout = options.get_timeout(location.config.options.timeout);
  return location;
}

struct RepositoryConnection {
  RepositoryConnection(EventLoop& loop, const RepositoryLocation& location)
      : threads(loop),
        repository(backup::make_s3_store(location.config.options, location.address),
                   location.config.encryption_key, threads) {}

  backup::ThreadPool threads;
  Repository repository;
};

// Runs the Task `make_task(repository)`, without a cluster.
template <typename Function>
Status run_with_repository(const RepositoryLocation& location, Function make_task) {
  ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  RepositoryConnection connection(*loop, location);
  RETURN_IF_ERROR(loop->run(connection.repository.check_readable()));
  return loop->run(make_task(connection.repository));
}

class BackupImage final : public management::ImageSource {
 public:
  BackupImage(Repository& repository, const Backup& backup, ProgressBar& progress)
      : download_(repository, backup), size_bytes_(backup.size_bytes()), progress_(progress) {}

  uint64_t get_size() const override { return size_bytes_; }

  Task<Status> wait_for_extent() override {
    if (extents_.empty()) {
      CO_ASSIGN_OR_RETURN(extents_, co_await download_.read_next_pack());
      std::ranges::reverse(extents_);
      progress_.show_progress(download_.get_offset(), size_bytes_);
    }
    co_return Status();
  }

  Result<Extent> read_next_extent() override {
    if (extents_.empty()) {
      return Extent();
    }
    Extent extent{extents_.back().offset, std::move(extents_.back().data)};
    extents_.pop_back();
    return extent;
  }

 private:
  backup::BackupDownload download_;
  uint64_t size_bytes_;
  ProgressBar& progress_;
  std::vector<backup::BackupDownload::Extent> extents_;
};

std::string format_backup_name(const Backup& backup) {
  return management::format_snapshot_name({backup.volume_name(), backup.snapshot_name()});
}

std::string format_backup_time(const Backup& backup) {
  return management::format_time(WallTime(backup.created_at_ms() * 1ms));
}

TableRow make_backup_row(const Backup& backup) {
  return {format_backup_name(backup),         format_backup_time(backup),
          format_size(backup.size_bytes()),   backup.is_incremental() ? "incremental" : "full",
          format_size(backup.copied_bytes()), management::format_volume_id(backup.volume_id())};
}

Json make_backup_json(const Backup& backup) {
  return {{"snapshot", format_backup_name(backup)},
          {"volume_id", management::format_volume_id(backup.volume_id())},
          {"created_at", format_backup_time(backup)},
          {"incremental", backup.is_incremental()},
          {"size_bytes", backup.size_bytes()},
          {"copied_bytes", backup.copied_bytes()}};
}

// Fails with the first of `errors`, after it has printed `backups` and the others.
Status print_backups(const GlobalOptions& options, const std::string& heading,
                     std::vector<Backup> backups, const std::vector<Error>& errors = {}) {
  std::ranges::sort(backups, {}, [](const Backup& backup) {
    return std::tuple(std::string_view(backup.volume_name()), backup.volume_id(),
                      backup.sequence());
  });
  print_list(options, backups, {heading, "CREATED", "SIZE", "TYPE", "COPIED", "VOLUME ID"},
             make_backup_row, make_backup_json);
  for (size_t index = 1; index < errors.size(); ++index) {
    print_notice(errors[index].message);
  }
  return errors.empty() ? Status() : std::unexpected(errors.front());
}

Task<Result<TransferResult>> upload_snapshot(Context context, EventLoop& loop,
                                             const RepositoryLocation& location,
                                             const RepositoryArguments& arguments) {
  const Duration timeout = context.deadline - get_time();
  CO_ASSIGN_OR_RETURN(const auto name, management::parse_snapshot_name(arguments.name));
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  CO_ASSIGN_OR_RETURN(const auto targets, co_await management::resolve_snapshots(context, {name}));
  ObjectIo io(context.cluster);
  backup::SnapshotReaders readers(io, timeout);
  CO_ASSIGN_OR_RETURN(const auto source, co_await backup::open_cluster_snapshot(
                                             readers, targets.front().shard, targets.front().id));
  RepositoryConnection connection(loop, location);
  CO_RETURN_IF_ERROR(
      co_await connection.repository.claim_for_cluster(context.cluster.get_cluster_uuid()));
  ProgressBar progress;
  CO_ASSIGN_OR_RETURN(
      const backup::CreatedBackup created,
      co_await backup::create_backup(connection.repository, *source,
                                     {arguments.keep_count, arguments.is_full,
                                      std::bind_front(&ProgressBar::show_progress, &progress)}));
  progress.erase_bar();
  if (!created.cleanup) {
    print_notice(fmt::format("The backup is complete, but expired objects remain: {}",
                             created.cleanup.error()));
  }
  // An existing backup keeps the name that its volume had before a rename.
  co_return TransferResult{created.backup.size_bytes(), created.backup.copied_bytes(),
                           format_backup_name(created.backup)};
}

Task<Result<Backup>> open_backup(Repository& repository, management::SnapshotName name) {
  CO_RETURN_IF_ERROR(co_await repository.check_readable());
  co_return co_await backup::find_backup(repository, name.volume, name.snapshot);
}

Task<Result<TransferResult>> download_backup(Context context, EventLoop& loop,
                                             Interruption interruption,
                                             const GlobalOptions& options,
                                             const RepositoryLocation& location, std::string name) {
  const management::RenewableContext steps(context);
  RepositoryConnection connection(loop, location);
  CO_ASSIGN_OR_RETURN(
      const Backup backup,
      co_await run_until_interrupted(open_backup(connection.repository, location.backup.value()),
                                     interruption));
  ProgressBar progress;
  BackupImage image(connection.repository, backup, progress);
  co_return co_await import_volume(steps.renew_deadline(), loop, interruption, options, name, image,
                                   progress);
}

Task<bool> has_expired(Repository& repository, const Backup& backup) {
  const auto history = co_await backup::load_history(repository, backup.volume_id());
  co_return history && history->get_sequence() > backup.sequence() &&
      std::ranges::count(history->manifest.backups(), backup.sequence(), &Backup::sequence) == 0;
}

// Damage does not end the verification, so that the output lists every good backup.
Task<Status> verify_backups(Repository& repository, const GlobalOptions& options,
                            std::optional<management::SnapshotName> name) {
  backup::BackupList list;
  if (name) {
    CO_ASSIGN_OR_RETURN(list.backups.emplace_back(),
                        co_await backup::find_backup(repository, name->volume, name->snapshot));
  } else {
    CO_ASSIGN_OR_RETURN(list, co_await backup::list_backups(repository, std::nullopt));
  }
  ProgressBar progress;
  uint64_t total_bytes = 0;
  for (const Backup& backup : list.backups) {
    total_bytes += backup.copied_bytes();
  }
  uint64_t completed_bytes = 0;
  std::vector<Backup> verified;
  std::set<std::string> verified_names;
  for (size_t index = 0; index < list.backups.size(); ++index) {
    const Backup& backup = list.backups[index];
    progress.show_progress(completed_bytes, total_bytes);
    completed_bytes += backup.copied_bytes();
    if (index > 0 && list.backups[index - 1].volume_id() != backup.volume_id()) {
      verified_names.clear();
    }
    Status status = co_await backup::verify_backup(repository, backup, verified_names);
    if (status && verified_names.insert(backup::format_name_entry(repository, backup)).second) {
      status = co_await backup::verify_name_entry(repository, backup);
    }
    if (backup::is_object_lost(status)) {
      if (!name && co_await has_expired(repository, backup)) {
        continue;
      }
      list.errors.push_back(
          {ErrorCode::kCorrupt,
           fmt::format("{} cannot be restored: {}", format_backup_name(backup), status.error())});
    } else {
      CO_RETURN_IF_ERROR(status);
      verified.push_back(backup);
    }
  }
  progress.erase_bar();
  co_return print_backups(options, "VERIFIED BACKUP", std::move(verified), list.errors);
}

Task<Status> list_backups(Repository& repository, const GlobalOptions& options,
                          std::optional<std::string> volume) {
  CO_ASSIGN_OR_RETURN(auto list, co_await backup::list_backups(repository, std::move(volume)));
  co_return print_backups(options, "BACKUP", std::move(list.backups), list.errors);
}

Task<Status> expire_backups(Repository& repository, const GlobalOptions& options,
                            const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const uint64_t volume_id,
                      co_await backup::find_only_volume(repository, arguments.name));
  CO_ASSIGN_OR_RETURN(auto expired, co_await backup::expire_backups(repository, volume_id,
                                                                    arguments.remaining_count));
  co_return print_backups(options, "DELETED BACKUP", std::move(expired));
}

TableRow make_status_row(const management::VolumeBackupInfo& info) {
  const char* const state =
      info.is_running ? "running" : (info.pending_count > 0 ? "waiting" : "ok");
  return {info.volume,
          info.schedule,
          info.last_snapshot.value_or("-"),
          info.last_snapshot_time.transform(management::format_time).value_or("-"),
          std::to_string(info.pending_count),
          fmt::format("{}{}{}", info.is_late ? "late, " : "",
                      info.is_late && info.pending_count == 0 ? "no snapshot" : state,
                      info.error ? " after a failure: " + *info.error : "")};
}

Status run_status(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto volumes,
                   run_operation(options, management::list_volume_backups, arguments.volume));
  print_list(options, volumes, {"VOLUME", "SCHEDULE", "LAST BACKUP", "CREATED", "PENDING", "STATE"},
             make_status_row, management::make_volume_backup_json);
  return {};
}

Status run_list(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto location,
                   locate_repository(options, arguments, Selection::kRepository));
  return run_with_repository(location, [&](Repository& repository) {
    return list_backups(repository, options, arguments.volume);
  });
}

Status run_expire(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto location,
                   locate_repository(options, arguments, Selection::kRepository));
  RETURN_IF_ERROR(
      confirm_action(fmt::format("delete all but the newest {} backups of {} in {}",
                                 arguments.remaining_count, arguments.name, arguments.path),
                     arguments.is_confirmed));
  return run_with_repository(location, [&](Repository& repository) {
    return expire_backups(repository, options, arguments);
  });
}

}  // namespace

void add_s3_config_option(Command& command, RepositoryArguments& arguments) {
  command.add_optional_text("--s3-config", arguments.s3_config_path,
                            "The file with the S3 endpoint and keys (default: $CALDERA_S3_CONFIG)");
}

Status create_repository_backup(const GlobalOptions& options,
                                const RepositoryArguments& arguments) {
  ASSIGN_OR_RETURN(const auto location,
                   locate_repository(options, arguments, Selection::kRepository));
  return run_transfer(options, {"Backed up", arguments.name},
                      [&](Context context, EventLoop& loop, Interruption interruption) {
                        return run_until_interrupted(
                            upload_snapshot(context, loop, location, arguments),
                            std::move(interruption));
                      });
}

Status verify_repository_backups(const GlobalOptions& options,
                                 const RepositoryArguments& arguments) {
  ASSIGN_OR_RETURN(const auto location, locate_repository(options, arguments, Selection::kEither));
  return run_with_repository(location, [&](Repository& repository) {
    return verify_backups(repository, options, location.backup);
  });
}

Status restore_repository_backup(const GlobalOptions& options,
                                 const RepositoryArguments& arguments) {
  ASSIGN_OR_RETURN(const auto location, locate_repository(options, arguments, Selection::kBackup));
  return run_transfer(options, {"Restored", arguments.name},
                      [&](Context context, EventLoop& loop, Interruption interruption) {
                        return download_backup(context, loop, std::move(interruption), options,
                                               location, arguments.name);
                      });
}

void add_repository_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("status", "Show each volume's last scheduled backup", run_status, arguments)
      .add_optional_text("VOLUME", arguments.volume, "Only this volume");
  add_s3_config_option(
      group.add_command("list", "List the backups in a repository", run_list, arguments)
          .add_text("REPOSITORY", arguments.path, "s3://BUCKET/PREFIX")
          .add_optional_text("VOLUME", arguments.volume, "Only those of this name or id:VOLUME_ID"),
      arguments);
  add_s3_config_option(
      group
          .add_command("expire", "Delete a volume's oldest backups, and its unused objects",
                       run_expire, arguments)
          .add_text("REPOSITORY", arguments.path, "s3://BUCKET/PREFIX")
          .add_text("VOLUME", arguments.name, "Its name, or id:VOLUME_ID")
          .add_count("--keep", arguments.remaining_count, "How many backups remain", 0,
                     backup::kMaxBackupCount, Presence::kRequired)
          .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation"),
      arguments);
}

}  // namespace caldera::cli
