#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "worker/backup_runner.h"
#include "worker/compaction_options.h"

namespace caldera {

struct WorkerOptions {
  std::string name;
  std::string rpc_address;                  // Where the process serves its counters, if it does.
  std::vector<Address> metadata_addresses;  // The replicas of the cluster group.

  // The jobs that run at once, over all shards. Each holds a few chunks in memory. Up to 8 small
  // compactions count as one.
  uint32_t max_job_count = 8;      // Compactions, destages and flattenings.
  uint32_t max_repair_count = 16;  // Up to 4 small repairs count as one.
  // Limits the fragment bytes that this worker rebuilds. It reads 8 times as many.
  uint64_t repair_bytes_per_second = 256 * kMiB;
  Duration heartbeat_interval = 1s;
  CompactionOptions compaction;
  std::optional<BackupAccess> backup;  // Without it, the worker takes no backup job.
};

// Runs the jobs of all shards on the current event loop, until it is cancelled. It returns only
// kInvalidArgument, for invalid `options`.
Task<Status> run_worker(Runtime runtime, WorkerOptions options);

}  // namespace caldera
