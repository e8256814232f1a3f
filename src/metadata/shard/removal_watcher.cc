#include "metadata/shard/removal_watcher.h"

#include <algorithm>
#include <set>

#include "protocol/cluster_management_methods.h"

namespace caldera {
namespace {

constexpr Duration kPollInterval = 2s;

std::set<ShardId> list_awaited_removals(const ShardState& state) {
  std::set<ShardId> shards;
  for (const auto& [id, map] : state.maps) {
    if (map->flattening && map->flattening->removed_shard != ShardId()) {
      shards.insert(map->flattening->removed_shard);
    }
  }
  return shards;
}

}  // namespace

// Polling also covers a request that arrives after the cancellation. A removal that has begun again
// since the query repeats its request.
Task<> watch_shard_removals(ShardReplica& replica, ClusterClient& cluster) {
  proto::GetMembershipRequest query;
  query.set_is_limited_to_gateways(true);
  while (true) {
    co_await sleep_for(kPollInterval);
    const std::set<ShardId> shards = list_awaited_removals(replica.get_state());
    if (shards.empty()) {
      continue;
    }
    const auto membership = co_await cluster.get_cluster_group().call(
        methods::kGetMembership, query, {.deadline = get_time() + kPollInterval});
    for (const ShardId shard : shards) {
      if (membership && std::ranges::count(membership->removed_shards(), shard.value) == 0) {
        proto::shard_log::FlattenChildrenRequest request;
        request.set_parent_shard(shard.value);
        request.set_is_cancellation(true);
        (void)co_await replica.propose(commands::kFlattenChildren, request);
      }
    }
  }
}

}  // namespace caldera
