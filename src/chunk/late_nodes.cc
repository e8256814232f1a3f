#include "chunk/late_nodes.h"

#include "runtime/backoff.h"

namespace caldera {
namespace {

// A healthy node on a busy machine also stalls, but less often than this.
constexpr Duration kProbation = 100ms;
constexpr Backoff kProbeBackoff{.min_delay = kMinProbeDelay, .max_delay = 1s};

}  // namespace

void LateNodes::add_node(NodeId node, Probe probe) {
  if (late_nodes_.insert(node).second) {
    probes_.spawn(probe_until_timely(node, std::move(probe)));
  }
}

Task<> LateNodes::probe_until_timely(NodeId node, Probe probe) {
  const History history = histories_[node];
  const Duration probe_delay =
      compute_probe_delay(history.probe_delay, /*is_flapping=*/get_time() < history.probation_end);
  for (const Instant probe_time = get_time() + probe_delay;
       get_time() < probe_time && !latency_.is_congested();) {
    co_await sleep_for(kMinProbeDelay);
  }
  for (size_t retry_count = 0; co_await probe(); ++retry_count) {
    co_await sleep_for(kProbeBackoff.get_delay(retry_count));
  }
  histories_[node] = {probe_delay, get_time() + kProbation};
  late_nodes_.erase(node);
}

}  // namespace caldera
