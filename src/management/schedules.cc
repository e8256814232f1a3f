#include "management/schedules.h"

#include "management/names.h"
#include "management/requests.h"
#include "protocol/s3_address.h"
#include "protocol/snapshot_set_methods.h"

namespace caldera::management {
namespace {

constexpr uint32_t kSecondsPerDay = 86'400;
constexpr uint32_t kMaxIntervalSeconds = 366 * kSecondsPerDay;
constexpr uint32_t kFirstMonday = 4 * kSecondsPerDay;  // The Unix epoch was on a Thursday.
constexpr uint64_t kMinBackupRate = 64 * kKiB;
constexpr uint64_t kMaxBackupRate = kTiB;
constexpr size_t kMaxScheduleNameLength =
    kMaxNameLength - std::string_view("-YYYYMMDDTHHMMSSZ").size();

Status validate_range(std::string_view parameter, uint64_t value, uint64_t minimum,
                      uint64_t maximum) {
  if (value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected {} to {}", parameter, value,
                      minimum, maximum);
  }
  return {};
}

Status validate_schedule(const Schedule& schedule) {
  RETURN_IF_ERROR(validate_name("schedule", schedule.name));
  RETURN_IF_ERROR(validate_range("the length of the schedule name", schedule.name.size(), 1,
                                 kMaxScheduleNameLength));
  RETURN_IF_ERROR(
      validate_range("the interval in seconds", schedule.interval_seconds, 1, kMaxIntervalSeconds));
  RETURN_IF_ERROR(validate_range("the offset in seconds", schedule.offset_seconds, 0,
                                 schedule.interval_seconds - 1));
  RETURN_IF_ERROR(
      validate_range("the number of snapshots to keep", schedule.keep_count, 1, kMaxKeepCount));
  return schedule.volume_prefix.empty() ? Status()
                                        : validate_name("volume prefix", schedule.volume_prefix);
}

ScheduleInfo make_schedule_info(const proto::SnapshotSchedule& message) {
  const proto::SnapshotSchedule::Settings& settings = message.settings();
  return {{settings.name(), settings.interval_seconds(), settings.offset_seconds() - kFirstMonday,
           settings.keep_count(), settings.volume_prefix(), settings.backup().repository(),
           settings.backup().keep_count(), settings.backup().bytes_per_second()},
          WallTime(message.next_time() * 1s),
          message.last_run().run() == 0 ? std::nullopt
                                        : std::optional(WallTime(message.last_run_time() * 1s)),
          message.is_running(),
          message.last_run().skipped_count()};
}

proto::SnapshotSchedule::Settings make_settings(const Schedule& schedule) {
  proto::SnapshotSchedule::Settings settings;
  settings.set_name(schedule.name);
  settings.set_interval_seconds(schedule.interval_seconds);
  settings.set_offset_seconds(kFirstMonday + schedule.offset_seconds);
  settings.set_keep_count(schedule.keep_count);
  settings.set_volume_prefix(schedule.volume_prefix);
  if (!schedule.repository.empty()) {
    settings.mutable_backup()->set_repository(schedule.repository);
    settings.mutable_backup()->set_keep_count(schedule.backup_keep_count);
    settings.mutable_backup()->set_bytes_per_second(schedule.backup_bytes_per_second);
  }
  return settings;
}

Status apply_backup_settings(const ScheduleChange& change, std::span<const ScheduleInfo> schedules,
                             Schedule& schedule) {
  schedule.repository = change.repository.value_or(schedule.repository);
  if (schedule.repository.empty()) {
    if (change.backup_keep_count || change.backup_bytes_per_second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "schedule '{}' has backup settings, but no repository (--repository)",
                        schedule.name);
    }
    return {};
  }
  ASSIGN_OR_RETURN(const S3Address address, parse_repository_address(schedule.repository));
  schedule.repository = format_s3_address(address);
  // Each would expire the backups of the other.
  for (const ScheduleInfo& other : schedules) {
    if (other.name != schedule.name && other.repository == schedule.repository) {
      return make_error(ErrorCode::kInvalidArgument,
                        "schedule '{}' already uses the repository {}: use another prefix",
                        other.name, other.repository);
    }
  }
  schedule.backup_keep_count = change.backup_keep_count.value_or(schedule.backup_keep_count);
  RETURN_IF_ERROR(validate_range("the number of backups to keep (--keep-backups)",
                                 schedule.backup_keep_count, 1, kMaxKeepCount));
  schedule.backup_bytes_per_second =
      change.backup_bytes_per_second.value_or(schedule.backup_bytes_per_second);
  return schedule.backup_bytes_per_second == 0
             ? Status()
             : validate_range("the backup bandwidth in bytes per second",
                              schedule.backup_bytes_per_second, kMinBackupRate, kMaxBackupRate);
}

// Fails with kConflict if the schedule changes between the read and the write.
Task<Status> attempt_change(Context context, const ScheduleChange& change) {
  CO_ASSIGN_OR_RETURN(const auto schedules, co_await list_schedules(context));
  Schedule schedule{.name = change.name};
  const auto previous = std::ranges::find(schedules, change.name, &ScheduleInfo::name);
  if (previous != schedules.end()) {
    schedule = static_cast<const Schedule&>(*previous);
  } else if (!change.keep_count) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the number of snapshots to keep (--keep) is required for a new schedule");
  }
  schedule.interval_seconds = change.interval_seconds.value_or(schedule.interval_seconds);
  schedule.offset_seconds = change.offset_seconds.value_or(schedule.offset_seconds);
  schedule.keep_count = change.keep_count.value_or(schedule.keep_count);
  schedule.volume_prefix = change.volume_prefix.value_or(schedule.volume_prefix);
  CO_RETURN_IF_ERROR(validate_schedule(schedule));
  CO_RETURN_IF_ERROR(apply_backup_settings(change, schedules, schedule));
  if (!schedule.repository.empty()) {
    CO_RETURN_IF_ERROR(
        co_await require_active_format(context, kFormatVersion4, "a schedule with a repository"));
  }
  proto::SnapshotSchedule::Settings request = make_settings(schedule);
  if (previous != schedules.end() && context.cluster.get_format_version() >= kFormatVersion2) {
    *request.mutable_expected() = make_settings(*previous);
  } else if (context.cluster.get_format_version() >= kFormatVersion3) {
    request.mutable_expected();
  }
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetSchedule, request));
  co_return Status();
}

}  // namespace

Task<Status> set_schedule(Context context, ScheduleChange change) {
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  Status status;
  do {
    status = co_await attempt_change(context, change);
  } while (has_error(status, ErrorCode::kConflict));
  co_return status;
}

Task<Status> delete_schedule(Context context, std::string name) {
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await ensure_attempt(context, attempt));
  CO_ASSIGN_OR_RETURN(const auto schedules, co_await list_schedules(context));
  if (std::ranges::count(schedules, name, &ScheduleInfo::name) == 0 && !context.is_repeated()) {
    co_return make_error(ErrorCode::kNotFound, "schedule '{}' does not exist", name);
  }
  proto::DeleteScheduleRequest request;
  request.set_name(name);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kDeleteSchedule, request));
  co_return Status();
}

Task<Result<std::vector<ScheduleInfo>>> list_schedules(Context context) {
  CO_ASSIGN_OR_RETURN(const auto list,
                      co_await call_cluster_group(context, methods::kListSchedules, {}));
  std::vector<ScheduleInfo> schedules;
  std::ranges::transform(list.schedules(), std::back_inserter(schedules), make_schedule_info);
  co_return schedules;
}

Task<Status> check_rename_keeps_schedules(Context context, std::string name, std::string new_name) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  CO_RETURN_IF_ERROR(validate_name("volume", new_name));
  if (context.is_replay()) {
    co_return Status();
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ScheduleInfo> schedules, co_await list_schedules(context));
  for (const ScheduleInfo& schedule : schedules) {
    if (name.starts_with(schedule.volume_prefix) && !new_name.starts_with(schedule.volume_prefix)) {
      co_return make_error(ErrorCode::kConflict,
                           "schedule '{}' would take no more snapshots of volume '{}', because "
                           "'{}' lacks the prefix '{}': add --leave-schedules to accept that",
                           schedule.name, name, new_name, schedule.volume_prefix);
    }
  }
  co_return Status();
}

}  // namespace caldera::management
