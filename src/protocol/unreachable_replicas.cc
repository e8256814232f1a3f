#include "protocol/unreachable_replicas.h"

#include "rpc/builtin_methods.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

constexpr Backoff kProbeBackoff{.min_delay = 25ms, .max_delay = 500ms};
constexpr Duration kToleratedDelay = 40ms;

}  // namespace

void UnreachableReplicas::add_replica(const Address& replica, const Address& forwarder) {
  answer_forwarded_.notify_all();
  if (start_times_.try_emplace(replica, get_time()).second) {
    probes_.spawn(probe_replica(replica, forwarder));
  }
}

std::vector<std::string> UnreachableReplicas::list_addresses(Duration min_age) const {
  std::vector<std::string> addresses;
  for (const auto& [replica, start_time] : start_times_) {
    if (get_time() - start_time >= min_age) {
      addresses.push_back(format_address(replica));
    }
  }
  return addresses;
}

// Returns when a ping that starts now is late. A paused replica answers on neither route.
Task<> UnreachableReplicas::wait_for_forwarded_answer(Duration round_trip) {
  co_await sleep_for(2 * round_trip + kToleratedDelay / 2);
  co_await answer_forwarded_.wait();
  co_await sleep_for(kToleratedDelay / 2);
}

Task<> UnreachableReplicas::probe_replica(Address replica, Address forwarder) {
  for (size_t count = 1; std::ranges::count(replicas_, replica) != 0; ++count) {
    const Instant start_time = get_time();
    std::ignore =
        co_await rpc_.call(forwarder, rpc::kPing, {}, {}, {.timeout = kProbeBackoff.max_delay});
    std::optional<Result<rpc::Received<rpc::proto::Ping>>> reply;
    {
      const rpc::proto::Ping ping;
      TaskScope tasks;
      tasks.spawn(wait_for_forwarded_answer(get_time() - start_time));
      tasks.spawn(store_result(rpc_.call(replica, rpc::kPing, ping), reply));
      if (!reply) {
        co_await tasks.wait_for_next();
      }
    }
    if (reply && *reply) {
      break;
    }
    co_await sleep_for(kProbeBackoff.get_delay(count));
  }
  start_times_.erase(replica);
}

}  // namespace caldera
