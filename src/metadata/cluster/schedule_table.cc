#include "metadata/cluster/schedule_table.h"

#include <algorithm>

#include "protocol/request_id.h"
#include "protocol/s3_address.h"

namespace caldera {
namespace {

constexpr size_t kMaxTextLength = 255;

}  // namespace

int64_t get_next_due_time(const proto::SnapshotSchedule::Settings& settings, int64_t time) {
  const int64_t interval = settings.interval_seconds();
  const int64_t elapsed = ((time - settings.offset_seconds()) % interval + interval) % interval;
  return time - elapsed + interval;
}

// Keeps the state usable and bounded. The management module applies the rules for operators.
Status validate_schedule(const proto::SnapshotSchedule::Settings& settings) {
  if (settings.name().empty() || settings.name().size() > kMaxTextLength ||
      settings.volume_prefix().size() > kMaxTextLength || settings.interval_seconds() == 0 ||
      settings.keep_count() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the schedule is invalid: name_length={} prefix_length={} "
                      "interval_seconds={} keep_count={}",
                      settings.name().size(), settings.volume_prefix().size(),
                      settings.interval_seconds(), settings.keep_count());
  }
  if (settings.has_backup()) {
    RETURN_IF_ERROR(parse_repository_address(settings.backup().repository()));
  }
  return {};
}

Status ScheduleTable::set_schedule(uint64_t index, const proto::SnapshotSchedule& command,
                                   FormatVersion version) {
  const proto::SnapshotSchedule::Settings& settings = command.settings();
  RETURN_IF_ERROR(validate_schedule(settings));
  const auto current = schedules_.find(settings.name());
  const std::string current_settings =
      current == schedules_.end() ? "" : current->second.settings().SerializeAsString();
  if (settings.has_expected() && current_settings != settings.expected().SerializeAsString()) {
    return make_error(ErrorCode::kConflict, "schedule '{}' has changed concurrently",
                      settings.name());
  }
  for (const auto& [name, other] : schedules_) {
    if (version >= kFormatVersion5 && name != settings.name() && settings.has_backup() &&
        other.settings().backup().repository() == settings.backup().repository()) {
      return make_error(ErrorCode::kConflict, "schedule '{}' has taken the repository {}", name,
                        settings.backup().repository());
    }
  }
  if (schedules_.size() >= kMaxScheduleCount && !schedules_.contains(settings.name())) {
    return make_error(ErrorCode::kNoSpace, "cannot add schedule '{}': the limit is {} schedules",
                      settings.name(), kMaxScheduleCount);
  }
  const auto [position, is_new] = schedules_.try_emplace(settings.name());
  proto::SnapshotSchedule& schedule = position->second;
  if (is_new) {
    schedule.mutable_last_run()->set_schedule(index);
  }
  // A change of anything else must not skip a run that is due.
  if (schedule.settings().interval_seconds() != settings.interval_seconds() ||
      schedule.settings().offset_seconds() != settings.offset_seconds()) {
    schedule.set_next_time(command.next_time());
  }
  *schedule.mutable_settings() = settings;
  schedule.mutable_settings()->clear_expected();
  return {};
}

Status ScheduleTable::check_running(uint64_t run) const {
  if (run != 0 && std::ranges::none_of(schedules_, [run](const auto& entry) {
        return entry.second.is_running() && entry.second.last_run().run() == run;
      })) {
    return make_error(ErrorCode::kConflict, "schedule run {} has ended", run);
  }
  return {};
}

Status ScheduleTable::delete_schedule(const std::string& name, uint64_t request_index) {
  const auto position = schedules_.find(name);
  if (position != schedules_.end() &&
      is_after_request(position->second.last_run().schedule(), request_index)) {
    return make_error(ErrorCode::kConflict, "a later request has created schedule '{}'", name);
  }
  schedules_.erase(name);
  return {};
}

void ScheduleTable::advance_schedule(uint64_t index,
                                     const proto::ClusterCommand::AdvanceSchedule& command) {
  const auto position = schedules_.find(command.name());
  if (position == schedules_.end() || position->second.next_time() != command.previous_time()) {
    return;
  }
  proto::SnapshotSchedule& schedule = position->second;
  schedule.set_next_time(command.next_time());
  if (command.starts_run()) {
    schedule.mutable_last_run()->set_run(index);
    schedule.set_last_run_time(command.next_time() - schedule.settings().interval_seconds());
    schedule.set_is_running(true);
  }
}

void ScheduleTable::finish_run(const proto::ScheduleRun& run) {
  for (auto& [name, schedule] : schedules_) {
    if (schedule.last_run().run() == run.run()) {
      schedule.set_is_running(false);
      schedule.mutable_last_run()->set_skipped_count(run.skipped_count());
    }
  }
}

}  // namespace caldera
