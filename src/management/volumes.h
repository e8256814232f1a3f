#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"
#include "management/names.h"

namespace caldera::management {

// Bounds the delay that one request of the maximum size causes to 32 s.
inline constexpr uint64_t kMinBytesPerSecond = kMiB;
inline constexpr uint32_t kMaxBurstSeconds = 3600;

// A rate of 0 is unlimited.
struct VolumeLimits {
  uint32_t iops = 0;
  uint64_t bytes_per_second = 0;
  uint32_t burst_seconds = 1;  // An idle volume accumulates credit for this long.
};

struct VolumeInfo {
  std::string name;
  uint64_t size_bytes = 0;
  std::optional<std::string> gateway;  // Absent if the volume is detached.
  std::optional<std::string> holder;   // The gateway that has opened it, also within a group.
  bool is_shared = false;
  ShardId shard;
  uint64_t snapshot_count = 0;
  uint64_t stored_bytes = 0;  // Before coding, with its snapshots and unreclaimed overwrites.
  VolumeLimits limits;
  uint32_t chain_depth = 0;  // An upper bound for the ancestors that remain after flattening.
  bool is_flattening = false;
};

Task<Status> create_volumes(Context context, std::vector<std::string> names, uint64_t size_bytes);

// Creates the volume `name` with the size and the contents of `source`.
Task<Status> clone_volume(Context context, SnapshotName source, std::string name);

// The shard of new volumes: that of the volume `neighbor`, one that is paired with `gateway`, or
// any.
struct ShardSelection {
  std::optional<std::string> neighbor;
  std::optional<std::string> gateway;
};

// The same two, in a selected shard.
Task<Status> create_volumes_in_shard(Context context, std::vector<std::string> names,
                                     uint64_t size_bytes, ShardSelection selection);
Task<Status> clone_volumes_in_shard(Context context, SnapshotName source,
                                    std::vector<std::string> names, ShardSelection selection);

// Deletes volumes with their snapshots. Clones keep their data. kConflict: a volume or one of its
// snapshots is attached.
Task<Status> delete_volumes(Context context, std::vector<std::string> names);

// Fails if `size_bytes` is below the current size.
Task<Status> resize_volume(Context context, std::string name, uint64_t size_bytes);

// An absent limit keeps its value, unless all are absent, which removes them.
struct LimitChange {
  std::optional<uint32_t> iops;
  std::optional<uint64_t> bytes_per_second;
  std::optional<uint32_t> burst_seconds;
};

// The volume may be attached.
Task<Status> set_volume_limits(Context context, std::string name, LimitChange change);

Task<Status> rename_volume(Context context, std::string name, std::string new_name);

// Sorted by name.
Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context);

Task<Result<VolumeInfo>> get_volume_info(Context context, std::string name);

}  // namespace caldera::management
