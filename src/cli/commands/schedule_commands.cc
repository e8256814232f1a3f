#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/duration.h"
#include "cli/size.h"
#include "management/schedules.h"

namespace caldera::cli {
namespace {

using management::ScheduleInfo;

struct Arguments {
  std::string name;
  std::optional<std::string> interval;
  std::optional<std::string> offset;
  std::optional<std::string> volume_prefix;
  uint32_t keep_count = 0;
  std::optional<std::string> repository;
  std::optional<uint32_t> backup_keep_count;
  std::optional<uint64_t> backup_bytes_per_second;
  bool is_confirmed = false;
};

std::string describe_backups(const ScheduleInfo& schedule) {
  if (schedule.repository.empty()) {
    return "-";
  }
  return fmt::format("{} in {}{}", schedule.backup_keep_count, schedule.repository,
                     schedule.backup_bytes_per_second == 0
                         ? ""
                         : fmt::format(" at {}/s", format_size(schedule.backup_bytes_per_second)));
}

TableRow make_schedule_row(const ScheduleInfo& schedule) {
  return {schedule.name,
          format_duration_seconds(schedule.interval_seconds),
          format_duration_seconds(schedule.offset_seconds),
          std::to_string(schedule.keep_count),
          schedule.volume_prefix + "*",
          schedule.last_run_time.transform(management::format_time).value_or("-") +
              (schedule.is_running ? " (running)" : "") +
              (schedule.skipped_volume_count == 0
                   ? ""
                   : fmt::format(" (skipped {} volumes)", schedule.skipped_volume_count)),
          management::format_time(schedule.next_run_time),
          describe_backups(schedule)};
}

Status run_set(const GlobalOptions& options, const Arguments& arguments) {
  management::ScheduleChange schedule{.name = arguments.name,
                                      .volume_prefix = arguments.volume_prefix,
                                      .repository = arguments.repository,
                                      .backup_keep_count = arguments.backup_keep_count,
                                      .backup_bytes_per_second = arguments.backup_bytes_per_second};
  if (arguments.keep_count != 0) {
    schedule.keep_count = arguments.keep_count;
  }
  if (arguments.interval) {
    ASSIGN_OR_RETURN(schedule.interval_seconds, parse_duration_seconds(*arguments.interval));
  }
  if (arguments.offset) {
    ASSIGN_OR_RETURN(schedule.offset_seconds, parse_duration_seconds(*arguments.offset));
  }
  RETURN_IF_ERROR(run_operation(options, management::set_schedule, schedule));
  print_change(options, "Set", "schedule", {arguments.name});
  return {};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto schedules, run_operation(options, management::list_schedules));
  print_list(options, schedules,
             {"NAME", "EVERY", "OFFSET", "KEEP", "VOLUMES", "LAST RUN", "NEXT RUN", "BACKUPS"},
             make_schedule_row, management::make_schedule_json);
  return {};
}

Status run_delete(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(confirm_action("delete schedule " + arguments.name, arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation(options, management::delete_schedule, arguments.name));
  print_change(options, "Deleted", "schedule", {arguments.name});
  return {};
}

}  // namespace

void add_schedule_commands(Command& program) {
  Command group = program.add_group("schedule", "Let the cluster take and expire snapshots");
  Arguments& arguments = group.make_arguments<Arguments>();

  group.add_command("set", "Create a schedule, or change the given settings", run_set, arguments)
      .add_text("NAME", arguments.name, "The schedule, and the start of its snapshots' names")
      .add_count("--keep", arguments.keep_count, "How many of its snapshots each volume keeps", 1,
                 management::kMaxKeepCount)
      .add_optional_text("--every", arguments.interval, "The interval, such as 6h (default: 1d)")
      .add_optional_text("--offset", arguments.offset,
                         "The time after midnight UTC on Monday, such as 2h30m (default: 0s)")
      .add_optional_text("--prefix", arguments.volume_prefix,
                         "Only volumes whose names start with this (default: all)")
      .add_optional_text("--repository", arguments.repository,
                         "Back up each snapshot to this s3://BUCKET/PREFIX, or nowhere if empty")
      .add_optional_count("--keep-backups", arguments.backup_keep_count,
                          "How many backups each volume keeps there", 1, management::kMaxKeepCount)
      .add_optional_size("--backup-bandwidth", arguments.backup_bytes_per_second,
                         "The bytes that all workers upload in a second (default: 0, unlimited)");
  group.add_command("list", "List the schedules", run_list);
  group.add_command("delete", "Delete a schedule, and keep its snapshots", run_delete, arguments)
      .add_text("NAME", arguments.name, "The schedule")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
}

}  // namespace caldera::cli
