#pragma once

#include <functional>
#include <vector>

#include "storage/fragment_reader.h"

namespace caldera::storage {

// Returns log space. Copies the surviving segment data out of sparse zones, and writes the
// checkpoints that release empty zones and bound the replay. It tolerates more garbage, and so
// copies less, the more space is free.
class LogCleaner {
 public:
  // `check_fragment` reports a fragment if it is damaged. It pins its zones until it is destaged.
  using CheckFunction = std::function<Task<bool>(FragmentId)>;

  LogCleaner(StoreState& state, CheckFunction check_fragment);

  // Call after each change to the store. An unchanged store costs no wakeups.
  void notify_change();

  // The same for a change that only extends the log. It counts once the log has taken another zone.
  void notify_append();

  // Makes the next decision write a checkpoint, and retry the zones that were unreadable.
  void request_checkpoint();

 private:
  struct ZoneUsage {
    uint64_t live_bytes = 0;
    uint64_t index = 0;

    friend auto operator<=>(const ZoneUsage&, const ZoneUsage&) = default;
  };

  // Covers the zones that the log has filled.
  struct LogUsage {
    uint64_t live_bytes = 0;
    uint64_t empty_zone_bytes = 0;
    uint64_t sparse_garbage_bytes = 0;
    std::vector<ZoneUsage> sparse_zones;
  };

  Task<> run_cleaning_loop();
  Task<Status> clean_log();
  LogUsage measure_usage() const;
  bool should_relocate(const LogUsage& usage) const;
  bool should_checkpoint(const LogUsage& usage) const;
  HashSet<uint64_t> choose_zones(LogUsage usage) const;
  Task<std::vector<LocatedExtent>> find_extents(HashSet<uint64_t> zones) const;
  Task<Status> relocate_zones(HashSet<uint64_t> zones);
  Task<Status> relocate_extents(std::span<const LocatedExtent> extents);
  Task<Status> relocate_readable_extents(std::span<const LocatedExtent> extents);
  bool is_current(const LocatedExtent& located) const;

  StoreState& state_;
  CheckFunction check_fragment_;
  HashSet<uint64_t> unreadable_zones_;  // They stay until their unreadable extents are deleted.
  wal::LogPosition notified_zones_end_ = 0;
  bool has_changes_ = true;
  bool is_checkpoint_requested_ = false;
  WaitQueue changed_;
  TaskScope tasks_;
};

}  // namespace caldera::storage
