#include "chunk/failure_detector.h"

#include <algorithm>

#include "base/log.h"
#include "chunk/hedging.h"
#include "protocol/geometry.h"
#include "protocol/reachability_methods.h"
#include "protocol/storage_methods.h"

namespace caldera {
namespace {

constexpr Duration kProbeRetryInterval = 100ms;
constexpr Duration kProbeTimeout = 1s;
// Covers the time until a journal placement uses the recovered node again.
constexpr Duration kMinProbation = 3s;
constexpr Duration kMaxProbation = 10s;
constexpr size_t kNodesPerLateNode = 10;

// An empty Verify costs nothing, and checks the node's identity. The node ignores `padding`.
Task<bool> send_probe(ClusterClient& cluster, NodeId node, BufferChain padding,
                      rpc::CallOptions options) {
  const auto result =
      co_await cluster.call_node(node, methods::kVerify, {}, std::move(padding), options);
  co_return result || has_error(result, ErrorCode::kUnsupported);
}

}  // namespace

bool FailureDetector::is_suspect(NodeId node) const {
  const auto history = histories_.find(node);
  return (history != histories_.end() && history->second.is_suspect) || is_down(node);
}

bool FailureDetector::is_unresponsive(NodeId node) const {
  const auto history = histories_.find(node);
  return (history != histories_.end() && history->second.has_failed_probe) || is_down(node);
}

Task<bool> FailureDetector::probe_node(NodeId node, Duration timeout) {
  const bool has_answered = co_await send_probe(cluster_, node, {}, {.timeout = timeout});
  const auto history = histories_.find(node);
  if (!has_answered || history == histories_.end() ||
      history->second.probe_delay <= kMinProbeDelay) {
    co_return has_answered;
  }
  // The link to a flapping node may fail only for full-size packets, and each write that tests it
  // leaves garbage on the other nodes. The control lane keeps such a failure away from reads.
  BufferChain padding{Buffer::allocate_zeroed(kReachabilityPaddingSize)};
  co_return co_await send_probe(cluster_, node, std::move(padding),
                                {.timeout = timeout, .lane = rpc::Lane::kControl});
}

void FailureDetector::record_failure(NodeId node) {
  History& history = histories_[node];
  if (std::exchange(history.is_suspect, true)) {
    return;
  }
  history.probe_delay =
      compute_probe_delay(history.probe_delay, /*is_flapping=*/get_time() < history.probation_end);
  log_debug("storage node suspected", {{"node", node}});
  probed_nodes_.push_back(node);
  probes_.spawn(probe_until_recovered(node));
}

bool FailureDetector::is_down(NodeId node) const {
  const StorageNode* storage_node = cluster_.find_storage_node(node);
  return storage_node != nullptr && !storage_node->info.is_up();
}

// Ends early if the view takes over the suspicion, or no longer has the node.
Task<> FailureDetector::probe_until_recovered(NodeId node) {
  const Instant start_time = get_time();
  const Duration probe_delay = histories_.at(node).probe_delay;
  // In a congested cluster every node is late at times. Avoiding many would only load the others,
  // and look like an outage.
  const size_t late_count = std::ranges::count_if(
      probed_nodes_, [&](NodeId suspect) { return !is_unresponsive(suspect); });
  const size_t max_late_count = std::max<size_t>(
      kParityFragmentCount, cluster_.get_storage_nodes().size() / kNodesPerLateNode);
  co_await sleep_for(late_count > max_late_count ? kMinProbeDelay : probe_delay);
  while (cluster_.find_storage_node(node) != nullptr && !is_down(node)) {
    if (co_await probe_node(node, kProbeTimeout)) {
      break;
    }
    histories_.at(node).has_failed_probe = true;
    co_await sleep_for(std::max(probe_delay, kProbeRetryInterval));
  }
  History& history = histories_.at(node);
  history.is_suspect = history.has_failed_probe = false;
  std::erase(probed_nodes_, node);
  history.probation_end =
      get_time() + std::clamp(2 * (get_time() - start_time), kMinProbation, kMaxProbation);
}

}  // namespace caldera
