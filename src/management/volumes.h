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

// The same two, in the shard of the volume `neighbor`, so that create_atomic_snapshots() accepts
// the volumes together.
Task<Status> create_volumes_with_neighbor(Context context, std::vector<std::string> names,
                                          uint64_t size_bytes, std::optional<std::string> neighbor);
Task<Status> clone_volumes_with_neighbor(Context context, SnapshotName source,
                                         std::vector<std::string> names,
                                         std::optional<std::string> neighbor);

// Creates volumes in a shard that is paired with `gateway`, at which they are to be attached.
Task<Status> create_volumes_for_gateway(Context context, std::vector<std::string> names,
                                        uint64_t size_bytes, std::string gateway);

// Deletes volumes with their snapshots. Clones keep their data. kConflict: a volume or one of its
// snapshots is attached.
Task<Status> delete_volumes(Context context, std::vector<std::string> names);

// Fails if `size_bytes` is below the current size.
Task<Status> resize_volume(Context context, std::string name, uint64_t size_bytes);

// Replaces all limits of a volume, attached or not.
Task<Status> set_volume_limits(Context context, std::string name, VolumeLimits limits);

Task<Status> rename_volume(Context context, std::string name, std::string new_name);

// Sorted by name.
Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context);

Task<Result<VolumeInfo>> get_volume_info(Context context, std::string name);

}  // namespace caldera::management
