// The progress of the schedules' off-site backups.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"
#include "protocol/snapshot_set.pb.h"

namespace caldera::management {

struct VolumeBackupInfo {
  std::string volume;
  std::string schedule;
  std::optional<std::string> last_snapshot;  // Of the last good backup.
  std::optional<WallTime> last_snapshot_time;
  uint32_t pending_count = 0;
  bool is_running = false;
  bool is_late = false;  // A snapshot has lacked its backup for the schedule's interval.
  std::optional<std::string> error;  // Of the last attempt.
};

struct BackupReport {
  std::vector<VolumeBackupInfo> volumes;  // By name, and then by schedule.
  std::vector<std::string> warnings;
};

struct BackupSummary {
  // Each counts a volume once for each of its schedules.
  uint64_t volume_count = 0;
  uint64_t pending_count = 0;
  uint64_t late_count = 0;
  uint64_t failed_count = 0;
  std::optional<WallTime> oldest_time;  // Of the volumes' last backups.
};

BackupSummary summarize_backups(const std::vector<VolumeBackupInfo>& volumes);

// Sends no request unless one of `schedules` has a repository.
Task<Result<BackupReport>> load_backup_report(Context context, proto::ScheduleList schedules);

// Returns an element for each schedule with a repository that selects `volume`, or any volume.
Task<Result<std::vector<VolumeBackupInfo>>> list_volume_backups(Context context,
                                                                std::optional<std::string> volume);

}  // namespace caldera::management
