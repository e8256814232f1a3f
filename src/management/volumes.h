#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"
#include "management/names.h"

namespace caldera::management {

struct VolumeInfo {
  std::string name;
  uint64_t size_bytes = 0;
  std::optional<std::string> gateway;  // Absent if the volume is detached.
  bool is_shared = false;
  ShardId shard;
  uint64_t snapshot_count = 0;
  uint64_t stored_bytes = 0;  // Before coding, with its snapshots and unreclaimed overwrites.
};

Task<Status> create_volumes(Context context, std::vector<std::string> names, uint64_t size_bytes);

// Creates the volume `name` with the size and the contents of `source`.
Task<Status> clone_volume(Context context, SnapshotName source, std::string name);

// Deletes volumes with their snapshots. Clones keep their data. kConflict: a volume or one of its
// snapshots is attached.
Task<Status> delete_volumes(Context context, std::vector<std::string> names);

// Fails if `size_bytes` is below the current size.
Task<Status> resize_volume(Context context, std::string name, uint64_t size_bytes);

Task<Status> rename_volume(Context context, std::string name, std::string new_name);

// Sorted by name.
Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context);

Task<Result<VolumeInfo>> get_volume_info(Context context, std::string name);

}  // namespace caldera::management
