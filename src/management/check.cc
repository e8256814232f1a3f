#include "management/check.h"

#include <algorithm>
#include <map>

#include "management/inventory_check.h"
#include "management/loss_check.h"
#include "management/names.h"
#include "management/parity_check.h"
#include "management/requests.h"

namespace caldera::management {
namespace {

using ReferencesByNode = std::map<NodeId, NodeReferences>;

Task<Status> add_referenced_nodes(Context context, ShardId shard, ReferencesByNode& nodes) {
  proto::GetShardStatisticsRequest request;
  request.set_skips_maps(true);
  CO_ASSIGN_OR_RETURN(const auto statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics, request));
  for (const auto& references : statistics.nodes()) {
    NodeReferences& node = nodes[NodeId(references.node())];
    node.shards.push_back(shard);
    node.fragment_count += references.fragment_count();
  }
  co_return Status();
}

Task<Status> check_inventories(Context context, CheckOptions options, CheckReport& report,
                               InventoryDefects& defects) {
  ReferencesByNode nodes;
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(
      context, [&](ShardId shard) { return add_referenced_nodes(context, shard, nodes); }));
  Semaphore memory_budget(kMaxListedFragmentCount);
  std::vector<Task<Status>> tasks;
  for (const auto& [id, node] : context.cluster.get_storage_nodes()) {
    tasks.push_back(
        check_node_inventory(context, id, nodes[id], options, memory_budget, report, defects));
  }
  co_return co_await run_all(std::move(tasks));
}

Task<Result<CheckReport>> run_checks(Context context, CheckOptions options) {
  context.cluster.track_storage_nodes();
  CheckReport report;
  InventoryDefects defects;
  CO_RETURN_IF_ERROR(co_await check_inventories(context, options, report, defects));
  if (options.is_deep) {
    for (const ShardId shard : context.cluster.get_shards()) {
      CO_RETURN_IF_ERROR(co_await check_shard_parity(context, shard, report));
    }
  }
  CO_RETURN_IF_ERROR(
      co_await find_unreadable_disks(context, defects, options.max_range_count, report));
  std::ranges::sort(report.unreadable_disks, {}, &UnreadableDisk::get_name);
  std::ranges::sort(report.problems);
  co_return report;
}

}  // namespace

std::string UnreadableDisk::get_name() const {
  return snapshot ? format_snapshot_name({volume, *snapshot}) : volume;
}

uint64_t UnreadableDisk::get_unreadable_bytes() const {
  uint64_t total = unlisted_bytes;
  for (const DiskRange& range : ranges) {
    total += range.length;
  }
  return total;
}

Task<Result<CheckReport>> check_cluster(Context context, CheckOptions options) {
  auto report = co_await run_until_deadline(run_checks(context, options), context.deadline);
  if (!report) {
    co_return make_error(ErrorCode::kUnavailable, "the check did not finish before its deadline");
  }
  co_return *std::move(report);
}

}  // namespace caldera::management
