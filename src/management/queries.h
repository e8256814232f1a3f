// Read-only calls for monitoring, which must not mistake a slow node for a failed one.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/protobuf.h"
#include "management/requests.h"
#include "protocol/forwarding_methods.h"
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
        co_await rpc.call(address, method, request, {},
                          {.timeout = deadline - get_time(), .lane = rpc::Lane::kControl});
    if (response) {
      co_return std::move(response->body);
    }
    if (get_time() + kRetryDelay >= deadline) {
      co_return std::unexpected(std::move(response.error()));
    }
    co_await sleep_for(kRetryDelay);
  }
}

// Has one of `replicas` forward `request`, if the leader is among those that answer no ping.
// Returns only with the leader's response, or at `deadline`.
Task<Result<std::string>> query_through_follower(rpc::Client& rpc, std::vector<Address> replicas,
                                                 proto::ForwardRequest request, Instant deadline);

template <typename Request, typename Response>
Task<> store_forwarded_response(rpc::Client& rpc, ShardId group, std::vector<Address> replicas,
                                rpc::Method<Request, Response> method, Request request,
                                Instant deadline, std::optional<Result<Response>>& result) {
  proto::ForwardRequest forward;
  forward.set_shard(group.value);
  forward.set_method_id(method.id);
  forward.set_request(request.SerializeAsString());
  if (const auto response = co_await query_through_follower(rpc, replicas, forward, deadline)) {
    result = parse_message<Response>(to_bytes(*response));
  }
}

// Returns the response of the leader among `replicas`, or fails after
// `context.query_timeout`. A GroupClient abandons an attempt after its timeout, so a call
// that is not answered promptly is hedged with one query_node() for each replica, and with
// query_through_follower().
template <typename Request, typename Response>
Task<Result<Response>> query_group(Context context, ShardId group_id, std::vector<Address> replicas,
                                   rpc::Method<Request, Response> method, Request request) {
  constexpr Duration kHedgeDelay = 500ms;
  const Instant deadline = std::min(context.deadline, get_time() + context.query_timeout);
  rpc::Client& rpc = context.cluster.get_rpc();
  GroupClient group(rpc, replicas, rpc::Lane::kControl, group_id);
  const auto call_leader = [&] { return group.call(method, request, {.deadline = deadline}); };
  std::optional<Result<Response>> result;
  TaskScope calls;
  calls.spawn(store_result(retry_while_busy(deadline, call_leader), result));
  if (!result) {
    co_await calls.wait_for_next(get_time() + kHedgeDelay);
  }
  if (!result) {
    for (const Address& address : replicas) {
      calls.spawn(store_result(query_node(rpc, address, method, request, deadline), result));
    }
    calls.spawn(
        store_forwarded_response(rpc, group_id, replicas, method, request, deadline, result));
  }
  while (!calls.empty() && !(result && *result)) {
    co_await calls.wait_for_next();
  }
  co_return std::move(result).value();
}

}  // namespace caldera::management
