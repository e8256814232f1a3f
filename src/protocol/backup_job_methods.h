#pragma once

#include <cstdint>
#include <string_view>

#include "base/checksum.h"
#include "protocol/backup_job.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"
#include "runtime/clock.h"

namespace caldera {

// After this long without an answered poll, a worker cancels its backups, and its claims expire.
inline constexpr Duration kBackupClaimTimeout = 10s;

// Stands for the repository at `address` in a snapshot's record of its backup. It is never 0.
inline uint32_t get_repository_tag(std::string_view address) {
  return compute_checksum(to_bytes(address)) | 1U;
}

namespace methods {

// Of a shard.
inline constexpr rpc::Method<proto::ListBackupStatesRequest, proto::ListBackupStatesResponse>
    kListBackupStates{545};
inline constexpr rpc::Method<proto::RecordBackupRequest, proto::Empty> kRecordBackup{546};

// Of the cluster group.
inline constexpr rpc::Method<proto::PollBackupsRequest, proto::PollBackupsResponse> kPollBackups{
    345};
inline constexpr rpc::Method<proto::Empty, proto::BackupActivity> kGetBackupActivity{346};

}  // namespace methods
}  // namespace caldera
