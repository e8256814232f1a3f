// The backups of one volume, and the only code that deletes objects.
//
// Each change creates the manifest with the next sequence, unless that exists. So of two writers
// that read the same manifest, one commits. The other deletes nothing, and its own backup, which
// the first one's deletions may have damaged, never appears. A writer that is late enough may
// re-create an expired manifest, but never the highest, so a manifest counts only if a later
// listing shows none above it. See tests/model/backup_retention.pml.
#pragma once

#include "backup/repository.h"

namespace caldera::backup {

struct VolumeHistory {
  uint64_t volume_id = 0;
  std::vector<uint64_t> sequences;  // Of the existing manifests, ascending.
  format::Manifest manifest;        // The last of them.

  uint64_t get_sequence() const { return sequences.empty() ? 0 : sequences.back(); }
};

// The history is empty for an unknown volume.
Task<Result<VolumeHistory>> load_history(Repository& repository, uint64_t volume_id);

// Runs the Task `change(history)`, and again with the newest history while it fails with kBusy.
// Only the failures after which no writer has committed count toward the limit.
template <typename Function>
std::invoke_result_t<Function, VolumeHistory> change_history(Repository& repository,
                                                             uint64_t volume_id, Function change) {
  constexpr int kMaxAttemptCount = 5;
  uint64_t sequence = 0;
  for (int attempt_count = 1;; ++attempt_count) {
    CO_ASSIGN_OR_RETURN(VolumeHistory history, co_await load_history(repository, volume_id));
    if (history.get_sequence() > sequence) {
      sequence = history.get_sequence();
      attempt_count = 1;
    }
    auto result = co_await change(std::move(history));
    if (!has_error(result, ErrorCode::kBusy) || attempt_count == kMaxAttemptCount) {
      co_return result;
    }
  }
}

// Returns the manifest that has the regions of `backup`.
Task<Result<format::Manifest>> load_backup_manifest(Repository& repository, format::Backup backup);

// Returns the successor of the last manifest: the same backups, and any undeleted garbage.
format::Manifest make_next_manifest(const VolumeHistory& history);

// Returns the backup of the newest snapshot, which need not be the last upload. Requires a backup.
const format::Backup& find_newest_backup(const format::Manifest& manifest);

// Fails with an error that is_object_lost() accepts if `backup` lacks an object, or if a pack with
// a changed ETag is damaged.
Task<Status> check_objects_listed(Repository& repository, const format::Backup& backup);

// Removes backups from the start of the list, and adds the objects that only they use to the
// garbage. It stops at the first that lacks `keep_count` successors whose snapshots are at least as
// new, so neither a late backup of an old snapshot nor a wrong clock displaces a newer backup.
void expire_oldest_backups(format::Manifest& manifest, uint32_t keep_count);

// Appends `manifest` to `history`. Fails with kBusy if another writer came first or has continued,
// or if a reply was lost: the caller then loads the history again.
Task<Status> commit_manifest(Repository& repository, VolumeHistory& history,
                             format::Manifest manifest);

// Fails with kBusy unless the last manifest of `history` is still the highest.
Task<Status> confirm_history(Repository& repository, VolumeHistory& history);

// Deletes the garbage of a history that was committed or confirmed, and then its old manifests.
Task<Status> delete_garbage(Repository& repository, const VolumeHistory& history);

// Keeps the newest `keep_count` backups, and returns the others. It also reads all their indexes,
// and deletes the objects that failed writers have left. A running backup then starts again.
// Unless `keep_count` is 0, it expires nothing if the newest or the last backup lacks an object.
Task<Result<std::vector<format::Backup>>> expire_backups(Repository& repository, uint64_t volume_id,
                                                         uint32_t keep_count);

}  // namespace caldera::backup
