// Finds the backups of a repository. It needs no cluster. A `volume` is a name, or "id:VOLUME_ID".
#pragma once

#include <optional>

#include "backup/repository.h"

namespace caldera::backup {

struct BackupList {
  std::vector<format::Backup> backups;  // By volume, and then oldest first.
  std::vector<Error> errors;            // Of damaged manifests, whose predecessors were read.
};

// Lists the backups of every volume that had one under the name `volume`, or all. Fails with
// kNotFound if `volume` has none.
Task<Result<BackupList>> list_backups(Repository& repository, std::optional<std::string> volume);

// Returns the volume whose newest backup has that name. Fails with kConflict if several match.
Task<Result<uint64_t>> find_only_volume(Repository& repository, std::string volume);

// Fails with kConflict if several volumes match.
Task<Result<format::Backup>> find_backup(Repository& repository, std::string volume,
                                         std::string snapshot);

}  // namespace caldera::backup
