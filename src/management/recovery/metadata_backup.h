// Backups of all metadata groups. docs/formats/metadata-backup.md specifies the file.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "management/context.h"
#include "metadata/recovery/recovery.pb.h"
#include "raft/state_machine.h"

namespace caldera::management {

struct MetadataBackup {
  proto::MetadataBackupManifest manifest;
  std::vector<std::vector<std::string_view>> pieces;  // Element I is the checkpoint of group I.
};

using BackupSink = std::function<Status(std::string_view bytes)>;

// Passes the bytes of a backup file to `sink`, while the cluster serves. Each group is captured at
// one instant after the call, and is verified by loading it. Fails for a group that was rolled
// back.
Task<Status> back_up_metadata(Context context, BackupSink sink);

// Whether `file` ends as a metadata backup does. It may still be damaged.
bool has_metadata_backup_trailer(std::string_view file);

// Verifies all checksums of `file`, into which the result points. Fails with kCorrupt or
// kUnsupported.
Result<MetadataBackup> parse_metadata_backup(std::string_view file);

// Loads each group of `backup` in turn, as a restore would.
Status verify_metadata_backup(const MetadataBackup& backup);

Status load_group_state(raft::StateMachine& machine, const std::vector<std::string_view>& pieces);

}  // namespace caldera::management
