#include "chunk/space_prober.h"

#include <algorithm>

#include "protocol/storage_methods.h"

namespace caldera {
namespace {

constexpr Duration kProbeInterval = 100ms;
constexpr size_t kMaxProbeCount = 2 * kFragmentCount;  // In each interval.

}  // namespace

void SpaceProber::start_probes(std::span<const NodeId> nodes) {
  const Instant now = get_time();
  if (now < next_start_time_) {
    return;
  }
  const uint64_t headroom_bytes = table_.get_headroom_bytes();
  std::vector<std::pair<Instant, NodeId>> candidates;
  for (const NodeId id : nodes) {
    const NodeTable::Node& node = table_.get_nodes().at(id);
    if (!failures_.is_suspect(id) && !node.has_headroom(headroom_bytes)) {
      candidates.emplace_back(node.report_expiry, id);
    }
  }
  std::ranges::sort(candidates);
  candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
  for (const auto& [expiry, id] :
       std::span(candidates).first(std::min(candidates.size(), kMaxProbeCount))) {
    next_start_time_ = now + kProbeInterval;
    probes_.spawn(probe_node(id));
  }
}

Task<bool> SpaceProber::wait_for_probes() {
  const Instant deadline = next_start_time_;
  bool has_waited = false;
  for (; !probes_.empty() && get_time() < deadline; has_waited = true) {
    co_await probes_.wait_for_next(deadline);
  }
  co_return has_waited;
}

// The reply of a node before release 0.5.0 has no space, which leaves it to the view.
Task<> SpaceProber::probe_node(NodeId node) {
  if (const auto reply = co_await cluster_.call_node(node, methods::kVerify, {})) {
    table_.record_space(node, reply->body.space());
  } else {
    failures_.record_failure(node);
  }
}

}  // namespace caldera
