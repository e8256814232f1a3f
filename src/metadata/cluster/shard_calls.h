#pragma once

#include <vector>

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Returns the results in the order of the shards. The deadline keeps a shard without a leader from
// delaying the caller's later requests to the others.
template <typename Request, typename Response>
Task<std::vector<Result<Response>>> collect_shard_results(const ClusterContext& context,
                                                          rpc::Method<Request, Response> method,
                                                          Request request) {
  const RetryOptions retry{.deadline = get_time() + context.options.node_timeout};
  std::vector<Task<Result<Response>>> calls;
  for (uint32_t shard = 1; shard <= context.get_state().shards.size(); ++shard) {
    calls.push_back(context.cluster.call_shard(ShardId(shard), method, request, retry));
  }
  co_return co_await wait_for_all(std::move(calls));
}

// As collect_shard_results(), but returns the first error if there is one.
template <typename Request, typename Response>
Task<Result<std::vector<Response>>> call_every_shard(const ClusterContext& context,
                                                     rpc::Method<Request, Response> method,
                                                     Request request) {
  std::vector<Response> responses;
  for (Result<Response>& response :
       co_await collect_shard_results(context, method, std::move(request))) {
    CO_ASSIGN_OR_RETURN(responses.emplace_back(), std::move(response));
  }
  co_return responses;
}

}  // namespace caldera
