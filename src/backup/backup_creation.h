#pragma once

#include <functional>

#include "backup/repository.h"
#include "backup/snapshot_source.h"

namespace caldera::backup {

// A manifest lists all backups of its volume.
inline constexpr uint32_t kMaxBackupCount = 10'000;

struct CreationOptions {
  // The volume's newest backups that remain, including this one. Absent: all.
  std::optional<uint32_t> keep_count;
  bool is_full = false;  // Shares no object with the earlier backups.
  std::function<void(uint64_t offset, uint64_t size_bytes)> report_progress;
  size_t max_manifest_size = kGiB;  // Half of what a reader can parse.
};

struct CreatedBackup {
  format::Backup backup;
  Status cleanup;  // After a failure, the next backup deletes the expired objects.
};

// Adds `source` to a repository that its cluster has claimed, or finds it there. It uploads the
// blocks that differ from the volume's newest backup, or all if that one's snapshot is gone, except
// for those that an earlier attempt has uploaded. It also uploads the blocks of objects that the
// repository has lost, and of damaged packs: it downloads those whose ETag has changed, and each
// other one once in 30 days. It may be cancelled at any point. Fails with kAlreadyExists if another
// snapshot of the volume has a backup of that name. A lost backup of the same snapshot is replaced.
Task<Result<CreatedBackup>> create_backup(Repository& repository, SnapshotSource& source,
                                          CreationOptions options);

}  // namespace caldera::backup
