#pragma once

#include <functional>
#include <memory>

#include "backup/blocking_executor.h"
#include "backup/object_codec.h"
#include "backup/object_store.h"
#include "protocol/s3_address.h"

namespace caldera {

struct ObjectIo;

// What a worker needs to reach the repositories.
struct BackupAccess {
  std::function<std::shared_ptr<backup::ObjectStore>(const S3Address&)> open_store;
  std::function<std::unique_ptr<backup::BlockingExecutor>()> make_executor;
  backup::EncryptionKey encryption_key{};
};

// Runs the backup jobs that the cluster group's leader assigns, until it is cancelled.
Task<> run_backup_jobs(ObjectIo& io, BackupAccess access);

}  // namespace caldera
