#include "metadata/cluster/group_availability.h"

#include "base/log.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/group_layout.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

constexpr Duration kAvailabilityTimeout = 10s;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

Task<Status> check_groups_available(ClusterClient& cluster, const std::string& address) {
  const RetryOptions retry{.deadline = get_time() + kAvailabilityTimeout};
  CO_RETURN_IF_ERROR(co_await cluster.refresh_view(retry.deadline));
  for (const proto::GroupLayout& layout : std::vector(cluster.get_group_layouts())) {
    if (layout.id() == 0 || !has_replica_at(layout, address) || !is_formed(layout)) {
      continue;
    }
    if (!co_await cluster.call_shard(ShardId(layout.id()), methods::kGetGroupHealth, {}, retry)) {
      co_return make_error(ErrorCode::kUnavailable, "shard {} has no quorum", layout.id());
    }
  }
  co_return Status();
}

}  // namespace

Task<> wait_until_groups_available(ClusterClient& cluster, Address address) {
  while (true) {
    const Status status = co_await check_groups_available(cluster, format_address(address));
    if (status) {
      co_return;
    }
    log_error("the damaged disk is kept, because it may hold the last copy of a group",
              {{"error", status.error()}});
    co_await sleep_for(kRetryDelay);
  }
}

Task<Status> check_shard_serving(ClusterClient& cluster, ShardId shard) {
  const auto response = co_await cluster.call_shard(shard, methods::kWaitForWitnesses, {},
                                                    {.deadline = get_time() + kProbeTimeout});
  if (!response) {
    co_return make_error(ErrorCode::kBusy, "shard {} does not serve: {}", shard, response.error());
  }
  co_return Status();
}

Task<std::vector<ShardId>> list_available_shards(ClusterClient& cluster,
                                                 std::vector<ShardId> shards) {
  std::vector<Task<Result<proto::GroupHealth>>> calls;
  calls.reserve(shards.size());
  for (const ShardId shard : shards) {
    calls.push_back(cluster.call_shard(shard, methods::kGetGroupHealth, {},
                                       {.deadline = get_time() + kProbeTimeout}));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  std::vector<ShardId> available_shards;
  for (size_t index = 0; index < shards.size(); ++index) {
    if (responses[index]) {
      available_shards.push_back(shards[index]);
    }
  }
  co_return available_shards;
}

}  // namespace caldera
