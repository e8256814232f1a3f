#include "management/rebalance.h"

#include <algorithm>

#include "management/membership.h"
#include "management/requests.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/space_balance.h"

namespace caldera::management {
namespace {

constexpr Duration kPollInterval = 500ms;

// Omits `exposed_chunk_count`, which needs a scan of every shard.
Task<Result<RebalanceStatus>> load_space_status(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  RebalanceStatus status;
  std::vector<const proto::NodeSpace*> spaces;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    status.is_running |= node.info().is_rebalancing();
    if (node.info().state() == proto::NODE_STATE_ACTIVE) {
      const proto::NodeSpace& space = *spaces.emplace_back(&node.info().space());
      const double fraction =
          static_cast<double>(space.used_bytes()) / std::max<uint64_t>(space.capacity_bytes(), 1);
      status.min_used_fraction =
          spaces.size() == 1 ? fraction : std::min(status.min_used_fraction, fraction);
      status.max_used_fraction = std::max(status.max_used_fraction, fraction);
    }
  }
  status.imbalance_bytes = SpaceBalance(spaces).get_imbalance_bytes();
  co_return status;
}

Task<Status> add_exposed_chunks(Context context, ShardId shard, RebalanceStatus& status) {
  CO_ASSIGN_OR_RETURN(const proto::ShardStatistics statistics,
                      co_await call_shard(context, shard, methods::kGetShardStatistics, {}));
  status.exposed_chunk_count += statistics.host_exposed_count() + statistics.rack_exposed_count();
  co_return Status();
}

}  // namespace

Task<Status> set_rebalance_running(Context context, bool is_running) {
  proto::SetRebalanceRequest request;
  request.set_is_running(is_running);
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kSetRebalance, request));
  co_return Status();
}

Task<Result<RebalanceStatus>> get_rebalance_status(Context context) {
  CO_ASSIGN_OR_RETURN(RebalanceStatus status, co_await load_space_status(context));
  CO_RETURN_IF_ERROR(co_await run_for_each_shard(
      context, [&](ShardId shard) { return add_exposed_chunks(context, shard, status); }));
  co_return status;
}

Task<Result<RebalanceStatus>> wait_for_rebalance(Context context,
                                                 std::function<void(uint64_t)> report_progress) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const RebalanceStatus status, co_await load_space_status(context));
    if (!status.is_running) {
      co_return co_await get_rebalance_status(context);
    }
    if (report_progress) {
      report_progress(status.imbalance_bytes);
    }
    if (get_time() + 2 * kPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the rebalance is still running");
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace caldera::management
