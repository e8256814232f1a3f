#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/clients.h"
#include "management/targets.h"

namespace caldera::management {

struct SnapshotInfo {
  std::string volume;
  std::string name;
  std::string id;
  WallTime created_at;
  uint64_t size_bytes = 0;
  std::optional<std::string> gateway;  // Absent if the snapshot is detached.
  std::vector<ClientInfo> clients;
  AttachmentId attachment;
  uint64_t request_index = 0;  // Of its creation, or 0 if unknown.
};

// Up to 2,048 snapshots of volumes in one shard are taken at one instant, and so are those of one
// name in a volume group.
Task<Status> create_snapshots(Context context, std::vector<SnapshotName> names);

// For a temporary snapshot. Both act on a resolved volume, whatever its name is by now.
Task<Status> create_target_snapshot(Context context, Target target);
Task<Status> delete_target_snapshot(Context context, Target target);

// Takes all snapshots at one instant, or none. kConflict: they are in several shards, and have
// several names.
Task<Status> create_atomic_snapshots(Context context, std::vector<SnapshotName> names);

// Takes the snapshot `snapshot` of every volume, and returns the number of volumes. Those of one
// shard or volume group are taken at one instant. kAlreadyExists: some volume has a snapshot of
// that name.
Task<Result<uint64_t>> create_snapshot_of_all_volumes(Context context, std::string snapshot);

// The same, but volumes that have the snapshot keep it. It finishes an attempt that timed out.
Task<Result<uint64_t>> resume_snapshot_of_all_volumes(Context context, std::string snapshot);

// Deletes the snapshot `snapshot` of every volume that has it, and returns the number of those.
// kNotFound: none has it. kConflict: one is attached.
Task<Result<uint64_t>> delete_snapshot_of_all_volumes(Context context, std::string snapshot);

// Returns the snapshots of `volume`, or of all volumes, sorted by volume name and then by age.
Task<Result<std::vector<SnapshotInfo>>> list_snapshots(Context context,
                                                       std::optional<std::string> volume);

Task<Result<SnapshotInfo>> get_snapshot_info(Context context, SnapshotName name);

// Makes the volume show the snapshot, and keeps all snapshots. kConflict: the volume is attached.
Task<Status> roll_back_snapshot(Context context, SnapshotName name);

// Clones keep their data. kConflict: a snapshot is attached.
Task<Status> delete_snapshots(Context context, std::vector<SnapshotName> names);

}  // namespace caldera::management
