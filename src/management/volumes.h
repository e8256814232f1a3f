#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/clients.h"
#include "management/context.h"
#include "management/names.h"
#include "protocol/labels.h"
#include "protocol/usage.pb.h"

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

// docs/usage.md defines these.
struct UsageFigures {
  uint64_t exclusive_bytes = 0;
  uint64_t shared_bytes = 0;
  uint64_t used_bytes = 0;
  bool is_current = false;

  friend bool operator==(const UsageFigures&, const UsageFigures&) = default;
};

UsageFigures make_usage_figures(const proto::UsageFigures& message);

// What a clone was created from, with the names of that time.
struct CloneSource {
  std::string volume_id;
  std::string volume;
  std::optional<std::string> snapshot;  // Absent for a clone of the volume itself.
};

struct VolumeInfo {
  std::string name;
  std::string id;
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
  bool is_protected = false;
  UsageFigures usage;  // As last measured. `is_current` also covers the snapshots.
  uint64_t snapshot_used_bytes = 0;
  // After a move between shards. The two figures above then need the functions of usage.h.
  bool has_earlier_maps = false;
  std::vector<ClientInfo> clients;
  AttachmentId attachment;
  uint64_t unflattened_bytes = 0;  // The addresses that its flattenings have yet to pass.
  Labels labels;
  // These three are unknown for a volume that was created before format version 4.
  std::optional<WallTime> created_at;
  uint64_t request_index = 0;
  std::optional<CloneSource> parent;

  uint64_t get_total_used_bytes() const { return usage.used_bytes + snapshot_used_bytes; }
};

Task<Status> create_volumes(Context context, std::vector<std::string> names, uint64_t size_bytes);

// Creates the volume `name` with the size and the contents of `source`.
Task<Status> clone_volume(Context context, SnapshotName source, std::string name);

struct CreationOptions {
  // The shard is that of the volume `neighbor`, one that is paired with `gateway`, or any.
  std::optional<std::string> neighbor;
  std::optional<std::string> gateway;
  // These require format version 4.
  Labels labels;
  std::optional<uint64_t> clone_size_bytes;  // At least that of the source.
};

// The same two, with options. With an empty `source.snapshot`, the clones have the current contents
// of the volume, as a snapshot would. That requires format version 4.
Task<Status> create_volumes_in_shard(Context context, std::vector<std::string> names,
                                     uint64_t size_bytes, CreationOptions options);
Task<Status> clone_volumes_in_shard(Context context, SnapshotName source,
                                    std::vector<std::string> names, CreationOptions options);

// Deletes volumes with their snapshots. Clones keep their data. kConflict: a volume is protected,
// or it or one of its snapshots is attached.
Task<Status> delete_volumes(Context context, std::vector<std::string> names);

// A protected volume cannot be deleted, or moved to the trash.
Task<Status> set_volumes_protected(Context context, std::vector<std::string> names,
                                   bool is_protected);

// Removes the labels `removed_keys`, and then sets `labels`. Requires format version 4.
Task<Status> set_volume_labels(Context context, std::string name, Labels labels,
                               std::vector<std::string> removed_keys);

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

// The second fails as check_rename_keeps_schedules() does.
Task<Status> rename_volume(Context context, std::string name, std::string new_name);
Task<Status> rename_volume_within_schedules(Context context, std::string name,
                                            std::string new_name);

// Sorted by name. Only the second includes the names of protocol/trash_name.h.
Task<Result<std::vector<VolumeInfo>>> list_volumes(Context context);
Task<Result<std::vector<VolumeInfo>>> list_volumes_with_trash(Context context);

// Keeps the volumes that have the label `selector`, which is KEY or KEY=VALUE.
void select_by_label(std::vector<VolumeInfo>& volumes, const std::string& selector);

Task<Result<VolumeInfo>> get_volume_info(Context context, std::string name);

}  // namespace caldera::management
