#include "protocol/unreachable_replicas.h"

#include "rpc/builtin_methods.h"
#include "runtime/backoff.h"

namespace caldera {
namespace {

constexpr Backoff kProbeBackoff{.min_delay = 25ms, .max_delay = 500ms};
constexpr Duration kToleratedDelay = 40ms;

}  // namespace

void UnreachableReplicas::add_replica(const Address& replica, const Address& forwarder) {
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

Task<> UnreachableReplicas::probe_replica(Address replica, Address forwarder) {
  for (size_t count = 1; std::ranges::count(replicas_, replica) != 0; ++count) {
    const Instant start_time = get_time();
    std::ignore =
        co_await rpc_.call(forwarder, rpc::kPing, {}, {}, {.timeout = kProbeBackoff.max_delay});
    const Duration timeout = 2 * (get_time() - start_time) + kToleratedDelay;
    if (co_await rpc_.call(replica, rpc::kPing, {}, {}, {.timeout = timeout})) {
      break;
    }
    co_await sleep_for(kProbeBackoff.get_delay(count));
  }
  start_times_.erase(replica);
}

}  // namespace caldera
