#include "metadata/cluster/schedule_executor.h"

#include <map>

#include "base/log.h"
#include "metadata/cluster/schedule_run.h"

namespace caldera {
namespace {

using Command = proto::ClusterCommand;
using Schedule = proto::SnapshotSchedule;

constexpr Duration kRetryDelay = 500ms;

// The time may go back by this much without repeating a run. A due time that is further ahead
// came from wrong clocks, and would otherwise suspend the schedule until then.
constexpr int64_t kMaxClockSkewSeconds = 3600;

// A run that has made no progress for this long, or for half its interval, yields to the next.
constexpr Duration kMaxStallDuration = 5s;

struct ActiveRun {
  Schedule schedule;
  SnapshotSetProgress progress;
  bool has_failed = false;
  TaskScope task;
};

using ActiveRuns = std::map<uint64_t, ActiveRun>;

Task<> execute_run(const ClusterContext& context, ActiveRun& run) {
  while (true) {
    run.progress = {.update_time = get_time()};
    const Status status = co_await attempt_schedule_run(context, run.schedule, run.progress);
    if (status) {
      co_return;
    }
    run.has_failed = true;
    log_warning("scheduled snapshots will be retried",
                {{"name", format_snapshot_name(run.schedule)}, {"error", status.error()}});
    co_await sleep_for(kRetryDelay);
  }
}

// Cancels the runs that are superseded, or whose schedule was deleted.
Task<> execute_runs(const ClusterContext& context, ActiveRuns& runs) {
  while (true) {
    std::map<uint64_t, Schedule> unfinished;
    for (const auto& [name, schedule] : context.get_state().schedules.get_schedules()) {
      if (schedule.is_running()) {
        unfinished.emplace(schedule.last_run().run(), schedule);
      }
    }
    std::erase_if(runs, [&](const auto& entry) { return !unfinished.contains(entry.first); });
    for (const auto& [run, schedule] : unfinished) {
      if (!runs.contains(run)) {
        ActiveRun& active = runs[run];
        active.schedule = schedule;
        active.task.spawn(execute_run(context, active));
      }
    }
    co_await context.machine.wait_for_change();
  }
}

std::vector<Command> list_due_commands(const ScheduleTable& schedules, ClusterTime time) {
  std::vector<Command> commands;
  for (const auto& [name, schedule] : schedules.get_schedules()) {
    const bool is_due = time.get_earliest_seconds() >= schedule.next_time();
    const int64_t next_time = get_next_due_time(
        schedule.settings(), is_due ? time.get_earliest_seconds() : time.get_latest_seconds());
    if (is_due || schedule.next_time() >
                      next_time + schedule.settings().interval_seconds() + kMaxClockSkewSeconds) {
      Command::AdvanceSchedule& advance = *commands.emplace_back().mutable_advance_schedule();
      advance.set_name(name);
      advance.set_previous_time(schedule.next_time());
      advance.set_next_time(next_time);
      advance.set_starts_run(is_due);
    }
  }
  return commands;
}

// Cancelling a run that makes progress would omit the same volume groups from every run.
Task<Status> advance_schedule(const ClusterContext& context, const ActiveRuns& runs,
                              Command command) {
  const auto position = std::ranges::find_if(runs, [&](const auto& entry) {
    return entry.second.schedule.settings().name() == command.advance_schedule().name();
  });
  if (position != runs.end() && command.advance_schedule().starts_run()) {
    const ActiveRun& run = position->second;
    const Duration timeout =
        std::min<Duration>(run.schedule.settings().interval_seconds() * 500ms, kMaxStallDuration);
    if (!run.has_failed && get_time() < run.progress.update_time + timeout) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(
        co_await abandon_schedule_run(context, run.schedule, run.progress.created_count));
  }
  co_return co_await propose_cluster_command(context.group, std::move(command));
}

}  // namespace

Task<> execute_snapshot_schedules(ClusterContext context) {
  ActiveRuns runs;
  TaskScope tasks;
  tasks.spawn(execute_runs(context, runs));
  while (true) {
    if (context.get_state().schedules.get_schedules().empty()) {
      co_await context.machine.wait_for_change();
      continue;
    }
    const Result<ClusterTime> time = co_await read_cluster_time(context);
    if (!time) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    const Instant next_second = get_time() + 1s - time->earliest.time_since_epoch() % 1s;
    for (Command& command : list_due_commands(context.get_state().schedules, *time)) {
      // After a failure the schedule is still due.
      std::ignore = co_await advance_schedule(context, runs, std::move(command));
    }
    co_await sleep_until(next_second);
  }
}

Result<Command> make_set_schedule_command(const Schedule::Settings& settings, ClusterTime time) {
  RETURN_IF_ERROR(validate_schedule(settings));
  Command command;
  *command.mutable_set_schedule()->mutable_settings() = settings;
  command.mutable_set_schedule()->mutable_settings()->clear_request_id();
  command.set_request_id(settings.request_id());
  command.mutable_set_schedule()->set_next_time(
      get_next_due_time(settings, time.get_latest_seconds()));
  return command;
}

}  // namespace caldera
