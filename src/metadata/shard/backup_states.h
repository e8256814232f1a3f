// Which of a schedule's snapshots have an off-site backup. They get one in the order of their age.
#pragma once

#include "metadata/shard/shard_state.h"
#include "protocol/backup_job.pb.h"

namespace caldera {

// The next backup needs both, so they do not expire. Either may be null.
struct BackupPosition {
  const SnapshotState* last = nullptr;  // The newest with a backup.
  const SnapshotState* next = nullptr;  // The oldest after it.
  uint32_t pending_count = 0;           // All after it.
};

// Only backups in the repository with the tag `repository` count.
BackupPosition find_backup_position(const VolumeState& volume, uint64_t schedule,
                                    uint32_t repository);

namespace commands {
Result<proto::Empty> record_backup(ShardState& state, const proto::RecordBackupRequest& request);
}  // namespace commands

namespace queries {
Result<proto::ListBackupStatesResponse> list_backup_states(
    const ShardState& state, const proto::ListBackupStatesRequest& request, size_t page_size);
}  // namespace queries

}  // namespace caldera
