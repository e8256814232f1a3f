#pragma once

#include <optional>

#include "protocol/cluster_client.h"
#include "protocol/volume_move.h"

namespace caldera {

// As ClusterClient::call_shard(), but it follows the volumes of `request` to their shard. The
// request must have no `request_id`.
template <typename Request, typename Response>
Task<Result<Response>> call_with_redirects(ClusterClient& cluster, ShardId shard,
                                           rpc::Method<Request, Response> method, Request request,
                                           RetryOptions options = {}) {
  for (uint64_t operation = 0;;) {
    Result<Response> response = co_await cluster.call_shard(shard, method, request, options);
    const std::optional<Redirect> redirect =
        response ? std::nullopt : find_redirect(response.error());
    if (!redirect || redirect->operation <= operation) {
      co_return response;
    }
    shard = redirect->shard;
    operation = redirect->operation;
  }
}

}  // namespace caldera
