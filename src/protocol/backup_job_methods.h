#pragma once

#include "protocol/backup_job.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"
#include "runtime/clock.h"

namespace caldera {

// After this long without an answered poll, a worker cancels its backups, and its claims expire.
inline constexpr Duration kBackupClaimTimeout = 10s;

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
