#pragma once

#include "blockmap/block_fetcher.h"
#include "chunk/io_job.h"
#include "runtime/future.h"

namespace caldera {

// A BlockFetcher that receives, decrypts and verifies the blocks on other threads.
class BackgroundFetcher {
 public:
  // Destroy it only once the threads of `run_job` have stopped.
  BackgroundFetcher(const BlockFetcher& local, IoJobRunner run_job)
      : local_(local), run_job_(std::move(run_job)) {}

  // As BlockFetcher::fetch_blocks(), but `locations` need not outlive the call. The job starts at
  // once, and outlives a cancelled Task.
  Task<Result<BufferChain>> fetch_blocks(std::span<const Location> locations,
                                         ReadPriority priority);

 private:
  Task<> run_fetch(std::span<const Location> locations, ReadPriority priority,
                   Future<Result<BufferChain>> result);

  const BlockFetcher& local_;
  IoJobRunner run_job_;
  TaskScope fetches_;
};

}  // namespace caldera
