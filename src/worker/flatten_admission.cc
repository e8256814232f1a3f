#include "worker/flatten_admission.h"

#include <map>

#include "protocol/job_methods.h"

namespace caldera {
namespace {

constexpr Duration kQueryTimeout = 2s;
constexpr Duration kClaimReleaseTimeout = 1s;
constexpr Duration kPollInterval = 50ms;

using JobKey = std::pair<ShardId, MapId>;
using BlockCounts = std::map<JobKey, uint64_t>;

// Adds nothing if `shard` has no leader, so that it stops no other shard.
Task<> load_block_counts(ClusterClient& cluster, ShardId shard, MapId copying_map,
                         BlockCounts& block_counts) {
  proto::ListFlattenJobsRequest request;
  request.set_copying_map(copying_map.value);
  const auto response = co_await cluster.call_shard(shard, methods::kListFlattenJobs, request,
                                                    {.deadline = get_time() + kQueryTimeout});
  if (response) {
    for (const auto& item : response->items()) {
      block_counts[{shard, MapId(item.map())}] = item.max_block_count();
    }
  }
}

}  // namespace

// A job tells its shard before it queries the others, so of two concurrent jobs at least one sees
// the other. It can therefore ignore those that its first queries did not list.
Task<Status> admit_flatten_job(ClusterClient& cluster, ShardId shard,
                               const proto::FlattenJob& job) {
  const JobKey key{shard, MapId(job.map())};
  const Instant deadline = get_time() + kClaimReleaseTimeout;
  for (BlockCounts previous_counts;;) {
    const bool is_last_attempt = get_time() >= deadline;
    BlockCounts block_counts{{key, job.map_block_count()}};
    co_await load_block_counts(cluster, shard, key.second, block_counts);
    TaskScope queries;
    for (const ShardId queried_shard : cluster.get_shards()) {
      if (queried_shard != shard) {
        queries.spawn(load_block_counts(cluster, queried_shard, MapId(), block_counts));
      }
    }
    co_await queries.join();
    std::erase_if(block_counts, [&](const auto& entry) {
      return !previous_counts.empty() && !previous_counts.contains(entry.first);
    });
    uint64_t total_block_count = 0;
    for (const auto& [job_key, block_count] : block_counts) {
      total_block_count += block_count;
    }
    if (block_counts.size() == 1 || total_block_count <= job.available_block_count()) {
      co_return Status();
    }
    // Among jobs that start together, the one with the lowest key waits for the others to fail.
    if (block_counts.begin()->first != key || is_last_attempt) {
      co_return make_error(ErrorCode::kNoSpace,
                           "flattening map {} is postponed: {} concurrent jobs need up to {} "
                           "blocks, and {} are available",
                           job.map(), block_counts.size(), total_block_count,
                           job.available_block_count());
    }
    previous_counts = std::move(block_counts);
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace caldera
