#pragma once

#include <map>
#include <string>

#include "base/format_version.h"
#include "base/result.h"
#include "metadata/cluster/cluster_state.pb.h"

namespace caldera {

// Returns the first time after `time` at which a run is due. Both are seconds since the Unix epoch.
int64_t get_next_due_time(const proto::SnapshotSchedule::Settings& settings, int64_t time);

Status validate_schedule(const proto::SnapshotSchedule::Settings& settings);

// The replicated snapshot schedules. `index` is that of the log entry which is being applied.
class ScheduleTable {
 public:
  static constexpr size_t kMaxScheduleCount = 256;

  const std::map<std::string, proto::SnapshotSchedule>& get_schedules() const { return schedules_; }

  Status set_schedule(uint64_t index, const proto::SnapshotSchedule& command,
                      FormatVersion version);
  // Fails with kConflict unless `run` is 0 or unfinished.
  Status check_running(uint64_t run) const;

  // kConflict: it was created after `request_index`.
  Status delete_schedule(const std::string& name, uint64_t request_index);
  void advance_schedule(uint64_t index, const proto::ClusterCommand::AdvanceSchedule& command);
  void finish_run(const proto::ScheduleRun& run);

  void restore_schedule(const proto::SnapshotSchedule& schedule) {
    schedules_[schedule.settings().name()] = schedule;
  }

 private:
  std::map<std::string, proto::SnapshotSchedule> schedules_;
};

}  // namespace caldera
