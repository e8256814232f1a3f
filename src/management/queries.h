// Read-only calls for monitoring, which must not mistake a slow node for a failed one.
#pragma once

#include <algorithm>
#include <vector>

#include "management/requests.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace caldera::management {

// Gives each attempt all the time until `deadline`, and repeats one that fails earlier, because a
// connection to a slow node may time out before the call does.
template <typename Request, typename Response>
Task<Result<Response>> query_node(rpc::Client& rpc, Address address,
                                  rpc::Method<Request, Response> method, Request request,
                                  Instant deadline) {
  constexpr Duration kRetryDelay = 100ms;
  while (true) {
    auto response =
        co_await rpc.call(address, method, request, {}, {.timeout = deadline - get_time()});
    if (response) {
      co_return std::move(response->body);
    }
    if (get_time() + kRetryDelay >= deadline) {
      co_return std::unexpected(std::move(response.error()));
    }
    co_await sleep_for(kRetryDelay);
  }
}

// Returns the response of the leader among `replicas`, or fails with kUnavailable after
// `context.query_timeout`. A GroupClient abandons a slow leader to try the next replica, so a call
// that is not answered promptly is hedged with one query_node() for each replica.
template <typename Request, typename Response>
Task<Result<Response>> query_group(Context context, std::vector<Address> replicas,
                                   rpc::Method<Request, Response> method, Request request) {
  constexpr Duration kHedgeDelay = 500ms;
  const Instant deadline = std::min(context.deadline, get_time() + context.query_timeout);
  rpc::Client& rpc = context.cluster.get_rpc();
  const Future<Result<Response>> result;
  const auto call_leader = [&]() -> Task<> {
    GroupClient group(rpc, replicas);
    result.set_value(co_await retry_while_busy(
        deadline, [&] { return group.call(method, request, {.deadline = deadline}); }));
  };
  const auto call_replica = [&](Address address) -> Task<> {
    co_await sleep_for(kHedgeDelay);
    if (auto response = co_await query_node(rpc, address, method, request, deadline)) {
      result.set_value(std::move(response));
    }
  };
  TaskScope calls;
  calls.spawn(call_leader());
  for (const Address& address : replicas) {
    calls.spawn(call_replica(address));
  }
  co_return co_await result.wait();
}

}  // namespace caldera::management
