#include "management/backups.h"

#include <algorithm>

#include "management/requests.h"
#include "management/targets.h"
#include "protocol/backup_job_methods.h"
#include "protocol/snapshot_set_methods.h"

namespace caldera::management {
namespace {

using ActiveJobs = std::map<std::pair<uint64_t, uint64_t>, proto::BackupActivity::Job>;

WallTime get_creation_time(const proto::ScheduledSnapshot& snapshot) {
  return WallTime(snapshot.created_at_ms() * 1ms);
}

VolumeBackupInfo make_backup_info(const proto::SnapshotSchedule& schedule,
                                  const proto::BackupState& state, const ActiveJobs& jobs) {
  VolumeBackupInfo info{.volume = state.volume_name(),
                        .schedule = schedule.settings().name(),
                        .pending_count = state.pending_count()};
  const Duration interval = schedule.settings().interval_seconds() * 1s;
  info.is_late = state.has_next() && get_wall_time() > get_creation_time(state.next()) + interval;
  if (state.has_last()) {
    info.last_snapshot = state.last().name();
    info.last_snapshot_time = get_creation_time(state.last());
    // The schedule may also have stopped taking snapshots.
    info.is_late |= get_wall_time() > get_creation_time(state.last()) + 2 * interval;
  }
  if (const auto job = jobs.find({schedule.last_run().schedule(), state.volume()});
      job != jobs.end() && state.has_next()) {
    info.is_running = job->second.is_running();
    if (!job->second.error().empty()) {
      info.error = job->second.error();
    }
  }
  return info;
}

Task<Status> load_shard_backups(Context context, ShardId shard,
                                const proto::SnapshotSchedule& schedule, const ActiveJobs& jobs,
                                std::vector<VolumeBackupInfo>& volumes) {
  proto::ListBackupStatesRequest request;
  request.set_schedule(schedule.last_run().schedule());
  request.set_volume_prefix(schedule.settings().volume_prefix());
  request.set_repository(get_repository_tag(schedule.settings().backup().repository()));
  co_return co_await read_pages(context, shard, methods::kListBackupStates, request,
                                [&](const auto& page) {
                                  for (const proto::BackupState& state : page.states()) {
                                    volumes.push_back(make_backup_info(schedule, state, jobs));
                                  }
                                });
}

void add_warnings(BackupReport& report) {
  const auto& volumes = report.volumes;
  if (const auto count = std::ranges::count(volumes, true, &VolumeBackupInfo::is_late)) {
    report.warnings.push_back(fmt::format(
        "The off-site backups of {} volumes are late, such as '{}'. See 'caldera backup status'.",
        count, std::ranges::find(volumes, true, &VolumeBackupInfo::is_late)->volume));
  }
  const auto has_failed = [](const VolumeBackupInfo& info) { return info.error.has_value(); };
  if (const auto count = std::ranges::count_if(volumes, has_failed)) {
    const VolumeBackupInfo& first = *std::ranges::find_if(volumes, has_failed);
    report.warnings.push_back(
        fmt::format("The off-site backups of {} volumes have failed, and are retried. For '{}': {}",
                    count, first.volume, *first.error));
  }
}

}  // namespace

BackupSummary summarize_backups(const std::vector<VolumeBackupInfo>& volumes) {
  BackupSummary summary{.volume_count = volumes.size()};
  for (const VolumeBackupInfo& info : volumes) {
    summary.pending_count += info.pending_count > 0 ? 1 : 0;
    summary.late_count += info.is_late ? 1 : 0;
    summary.failed_count += info.error ? 1 : 0;
    if (const auto time = info.last_snapshot_time) {
      summary.oldest_time = std::min(*time, summary.oldest_time.value_or(*time));
    }
  }
  return summary;
}

Task<Result<BackupReport>> load_backup_report(Context context, proto::ScheduleList schedules) {
  BackupReport report;
  const auto has_backup = [](const auto& schedule) { return schedule.settings().has_backup(); };
  if (std::ranges::none_of(schedules.schedules(), has_backup)) {
    co_return report;
  }
  CO_ASSIGN_OR_RETURN(const auto activity,
                      co_await call_cluster_group(context, methods::kGetBackupActivity, {}));
  ActiveJobs jobs;
  for (const proto::BackupActivity::Job& job : activity.jobs()) {
    jobs[{job.schedule(), job.volume()}] = job;
  }
  for (const proto::SnapshotSchedule& schedule : schedules.schedules()) {
    if (has_backup(schedule)) {
      CO_RETURN_IF_ERROR(co_await run_for_each_shard(context, [&](ShardId shard) {
        return load_shard_backups(context, shard, schedule, jobs, report.volumes);
      }));
    }
  }
  const auto get_key = [](const VolumeBackupInfo& info) {
    return std::tie(info.volume, info.schedule);
  };
  std::ranges::sort(report.volumes, {}, get_key);
  // Two shards may list a volume that moves between them.
  const auto duplicates = std::ranges::unique(report.volumes, {}, get_key);
  report.volumes.erase(duplicates.begin(), duplicates.end());
  add_warnings(report);
  if (activity.lacks_workers()) {
    report.warnings.emplace_back(
        "No running worker has the setting s3_config, so no off-site backup is made.");
  }
  co_return report;
}

Task<Result<std::vector<VolumeBackupInfo>>> list_volume_backups(Context context,
                                                                std::optional<std::string> volume) {
  if (volume) {
    CO_RETURN_IF_ERROR(co_await resolve_volumes(context, {*volume}));
  }
  CO_ASSIGN_OR_RETURN(auto schedules,
                      co_await call_cluster_group(context, methods::kListSchedules, {}));
  CO_ASSIGN_OR_RETURN(BackupReport report,
                      co_await load_backup_report(context, std::move(schedules)));
  std::erase_if(report.volumes, [&](const auto& info) { return volume && info.volume != *volume; });
  co_return std::move(report.volumes);
}

}  // namespace caldera::management
