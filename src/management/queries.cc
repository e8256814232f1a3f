#include "management/queries.h"

#include "rpc/builtin_methods.h"

namespace caldera::management {
namespace {

constexpr Duration kPingTimeout = 200ms;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

Task<Result<std::string>> query_through_follower(rpc::Client& rpc, std::vector<Address> replicas,
                                                 proto::ForwardRequest request, Instant deadline) {
  for (size_t attempt = 0; get_time() + kPingTimeout < deadline; ++attempt) {
    const rpc::proto::Ping ping;
    std::vector<Task<Result<rpc::Received<rpc::proto::Ping>>>> pings;
    pings.reserve(replicas.size());
    for (const Address& replica : replicas) {
      pings.push_back(rpc.call(replica, rpc::kPing, ping, {},
                               {.timeout = kPingTimeout, .lane = rpc::Lane::kControl}));
    }
    const auto replies = co_await wait_for_all(std::move(pings));
    std::vector<Address> followers;
    request.clear_silent_replicas();
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (replies[index]) {
        followers.push_back(replicas[index]);
      } else {
        request.add_silent_replicas(format_address(replicas[index]));
      }
    }
    if (!followers.empty() && !request.silent_replicas().empty()) {
      const Duration timeout = std::max<Duration>(deadline - get_time(), 0s);
      request.set_timeout_ms(timeout / 1ms);
      auto response =
          co_await rpc.call(followers[attempt % followers.size()], methods::kForwardRequest,
                            request, {}, {.timeout = timeout, .lane = rpc::Lane::kControl});
      if (response) {
        co_return std::move(*response->body.mutable_response());
      }
    }
    co_await sleep_until(std::min(get_time() + kRetryDelay, deadline));
  }
  co_return make_error(ErrorCode::kUnavailable, "no replica of group {} has forwarded method_id {}",
                       request.shard(), request.method_id());
}

}  // namespace caldera::management
