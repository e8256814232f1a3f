// The space that volumes and snapshots use. docs/usage.md defines the figures.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "management/volumes.h"

namespace caldera::management {

struct Usage {
  // VOLUME or VOLUME@SNAPSHOT. A deleted snapshot is [VOLUME]@deleted:SHARD.MAP.VERSION.
  std::string name;
  std::optional<std::string> volume;  // Absent for a deleted snapshot of no volume.
  bool is_deleted = false;
  uint64_t size_bytes = 0;
  UsageFigures figures;
  std::vector<std::string> dependents;  // The listed volumes that inherit from it directly.
};

struct UsageTotal {
  uint64_t exclusive_bytes = 0;
  uint64_t shared_bytes = 0;  // Each block counts once.
  uint64_t deleted_snapshot_bytes = 0;
  uint64_t trash_bytes = 0;
  bool is_current = true;
};

// Returns the snapshots of `volume`, oldest first, and then the volume. It first scans the versions
// that have changed since their last measurement.
Task<Result<std::vector<Usage>>> list_usage(Context context, std::string volume);

using UsageFilter = std::function<bool(const std::string& name)>;

// Returns the recorded usage of all volumes, the trash and the deleted snapshots, by volume name.
// If `is_selected` is set, it gets each row's name once, in any order.
Task<Result<std::vector<Usage>>> list_cluster_usage(Context context, UsageFilter is_selected = {});

// `rows` is a result of list_cluster_usage().
UsageTotal sum_usage(const std::vector<Usage>& rows);

// As get_volume_info(), but first measures a small volume whose usage is not current.
Task<Result<VolumeInfo>> describe_volume(Context context, std::string name);

// Adds the used bytes that moves have left in other shards to `volumes`.
Task<Status> add_moved_used_bytes(Context context, std::vector<VolumeInfo>& volumes);

// As list_volumes(), with the used bytes that moves have left in other shards.
Task<Result<std::vector<VolumeInfo>>> describe_volumes(Context context);

}  // namespace caldera::management
