// Snapshot schedules, which the cluster runs by itself.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

inline constexpr uint32_t kMaxKeepCount = 1024;

struct Schedule {
  std::string name;  // Its snapshots are called NAME-YYYYMMDDTHHMMSSZ.
  // Runs are due `offset_seconds` after midnight UTC of a Monday, and at every multiple of
  // `interval_seconds` from there.
  uint32_t interval_seconds = 86'400;
  uint32_t offset_seconds = 0;
  uint32_t keep_count = 0;    // For each volume. A snapshot that is attached expires later.
  std::string volume_prefix;  // Selects the volumes whose names start with it.

  // If it is not empty, the workers back up each snapshot to this s3://BUCKET/PREFIX.
  std::string repository;
  uint32_t backup_keep_count = 0;        // For each volume.
  uint64_t backup_bytes_per_second = 0;  // Of all workers, after compression. 0 is unlimited.
};

struct ScheduleInfo : Schedule {
  WallTime next_run_time;
  std::optional<WallTime> last_run_time;
  bool is_running = false;
  uint64_t skipped_volume_count = 0;  // Those that got no snapshot in the last finished run.
};

// An absent setting keeps its value, or has its default in a new schedule.
struct ScheduleChange {
  std::string name;
  std::optional<uint32_t> interval_seconds;
  std::optional<uint32_t> offset_seconds;
  std::optional<uint32_t> keep_count;  // Required for a new schedule.
  std::optional<std::string> volume_prefix;
  std::optional<std::string> repository;      // Empty ends the backups.
  std::optional<uint32_t> backup_keep_count;  // Required for a schedule's first repository.
  std::optional<uint64_t> backup_bytes_per_second;
};

// Creates a schedule, or changes the one with that name. The snapshots that it has taken then count
// toward the new `keep_count`.
Task<Status> set_schedule(Context context, ScheduleChange change);

// Its snapshots stay, and no longer expire.
Task<Status> delete_schedule(Context context, std::string name);

// Fails with kConflict if a schedule selects a volume named `name`, but none named `new_name`.
Task<Status> check_rename_keeps_schedules(Context context, std::string name, std::string new_name);

// Sorted by name.
Task<Result<std::vector<ScheduleInfo>>> list_schedules(Context context);

}  // namespace caldera::management
