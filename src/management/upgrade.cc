#include "management/upgrade.h"

#include "management/membership.h"
#include "management/queries.h"
#include "protocol/cluster_management_methods.h"
#include "rpc/builtin_methods.h"
#include "runtime/semaphore.h"

namespace caldera::management {
namespace {

// The cluster group counts a stopped node as up until its node timeout.
Task<Status> check_node_answers(Context context, NodeInfo node, Semaphore& probes) {
  const Semaphore::Permit permit = co_await probes.acquire();
  CO_ASSIGN_OR_RETURN(const Address address, parse_address(node.rpc_address));
  const auto response =
      co_await query_node(context.cluster.get_rpc(), address, rpc::kPing, {},
                          std::min(context.deadline, get_time() + kDefaultQueryTimeout));
  if (!response) {
    co_return make_error(ErrorCode::kConflict,
                         "node '{}' is down ({}). Upgrade and start it, or remove it with 'caldera "
                         "node remove'",
                         node.name, response.error());
  }
  co_return Status();
}

Task<Status> check_nodes_answer(Context context, const proto::Membership& membership) {
  constexpr size_t kMaxConcurrentProbeCount = 256;
  Semaphore probes(kMaxConcurrentProbeCount);
  std::vector<Task<Status>> checks;
  for (const NodeInfo& node : make_node_list(membership, {})) {
    if (node.is_up && !node.rpc_address.empty()) {
      checks.push_back(check_node_answers(context, node, probes));
    }
  }
  co_return co_await run_all(std::move(checks));
}

Task<Status> activate_shard_format(Context context, proto::ActivateFormatRequest request,
                                   ShardId shard) {
  CO_RETURN_IF_ERROR(co_await call_shard(context, shard, methods::kActivateShardFormat, request));
  co_return Status();
}

}  // namespace

Task<Status> finalize_upgrade(Context context) {
  CO_ASSIGN_OR_RETURN(const proto::Membership membership, co_await load_membership(context));
  if (membership.format_version() < kNewestFormatVersion) {
    CO_RETURN_IF_ERROR(co_await check_nodes_answer(context, membership));
  }
  CO_RETURN_IF_ERROR(co_await record_command(context));
  proto::ActivateFormatRequest request;
  request.set_format_version(kNewestFormatVersion);
  CO_RETURN_IF_ERROR(
      co_await call_cluster_group(context, methods::kActivateClusterFormat, request));
  co_return co_await run_for_each_shard(context,
                                        std::bind_front(activate_shard_format, context, request));
}

}  // namespace caldera::management
