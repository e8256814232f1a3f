#include "shard_operations.h"

#include "management/attachments.h"
#include "management/snapshots.h"
#include "management/targets.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"
#include "protocol/volume_methods.h"
#include "synthetic_map.h"
#include "worker/compaction.h"

namespace caldera::shard_driver {
namespace {

using management::call_shard;

constexpr size_t kFillCommandSize = 2048 * sizeof(FragmentId);

Task<Status> add_reference_count(management::Context context, ShardId shard, NodeId node,
                                 uint64_t& total) {
  proto::ListReferencesRequest request;
  request.set_node(node.value);
  do {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await call_shard(context, shard, methods::kListReferences, request));
    total += page.fragments().size() / sizeof(FragmentLength);
    request.set_cursor(page.next_cursor());
  } while (!request.cursor().empty());
  co_return Status();
}

}  // namespace

Task<Status> merge_runs(management::Context context, std::string volume) {
  CO_ASSIGN_OR_RETURN(const auto targets, co_await management::resolve_volumes(context, {volume}));
  CO_ASSIGN_OR_RETURN(const auto volumes, co_await management::get_volumes(context, targets));
  const ShardId shard = targets.front().shard;
  proto::LoadMapRequest request;
  request.set_map(volumes.front().map());
  CO_ASSIGN_OR_RETURN(const auto root,
                      co_await call_shard(context, shard, methods::kLoadMap, request));
  CO_ASSIGN_OR_RETURN(const auto session, co_await Session::open(context.cluster, shard, "driver"));
  context.cluster.track_storage_nodes();
  CO_RETURN_IF_ERROR(co_await context.cluster.refresh_view(context.deadline));
  ObjectIo io(context.cluster);
  for (const uint64_t range_index : root.range_indexes()) {
    proto::CompactionJob job;
    job.set_map(request.map());
    job.set_range_index(range_index);
    job.set_last_version(root.header().destaged_version());
    CO_RETURN_IF_ERROR(co_await run_compaction_job(io, *session, job, {}));
  }
  co_return co_await session->close(context.deadline);
}

Task<Result<std::vector<double>>> time_operations(management::Context context, std::string volume,
                                                  std::string name) {
  CO_RETURN_IF_ERROR(co_await management::list_volumes(context));
  const management::SnapshotName snapshot{volume, name};
  std::vector<double> seconds;
  auto record_time = [&, start = std::chrono::steady_clock::now()]() mutable {
    const auto now = std::chrono::steady_clock::now();
    seconds.push_back(std::chrono::duration<double>(now - std::exchange(start, now)).count());
  };
  CO_RETURN_IF_ERROR(co_await management::create_snapshots(context, {snapshot}));
  record_time();
  CO_RETURN_IF_ERROR(co_await management::clone_volume(context, snapshot, volume + "-" + name));
  record_time();
  CO_RETURN_IF_ERROR(co_await management::attach_volumes(context, {volume}, {}));
  record_time();
  co_return seconds;
}

Task<Status> fill_log(management::Context context, ShardId shard, uint64_t size_bytes) {
  proto::ReportMissingRequest request;
  request.set_fragments(std::string(kFillCommandSize, 0));
  for (uint64_t offset = 0; offset < size_bytes; offset += kFillCommandSize) {
    CO_RETURN_IF_ERROR(co_await call_shard(context, shard, methods::kReportMissing, request));
  }
  co_return Status();
}

Task<Result<uint64_t>> count_references(management::Context context, ShardId shard,
                                        uint32_t node_count) {
  uint64_t total = 0;
  std::vector<Task<Status>> tasks;
  tasks.reserve(node_count);
  for (uint32_t index = 0; index < node_count; ++index) {
    tasks.push_back(add_reference_count(context, shard, get_synthetic_node(index), total));
  }
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  co_return total;
}

Task<Result<uint64_t>> count_chunks(management::Context context, ShardId shard) {
  CO_ASSIGN_OR_RETURN(const auto statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics,
                                          proto::GetShardStatisticsRequest()));
  co_return statistics.chunk_count();
}

}  // namespace caldera::shard_driver
