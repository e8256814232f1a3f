#include "metadata/jobs/space_probe.h"

#include <algorithm>

#include "protocol/disk_state.h"

namespace caldera {
namespace {

// Exceeds the interval of the views, and an election of the cluster group.
constexpr Duration kMaxViewAge = 3s;
constexpr Duration kRoundInterval = 1s;

}  // namespace

void SpaceProbe::refresh_space() {
  if (!rounds_.empty() ||
      get_time() < view_time_ + cluster_.scale_heartbeat_interval(kMaxViewAge)) {
    return;
  }
  if (!probed_nodes_) {
    probed_nodes_ = cluster_.get_storage_nodes();
  }
  rounds_.spawn(run_round());
}

Task<> SpaceProbe::track_views() {
  while (true) {
    const uint64_t view_count = cluster_.get_view_count();
    co_await cluster_.wait_for_view(Instant::max());
    if (cluster_.get_view_count() != view_count) {
      view_time_ = get_time();
      rounds_.cancel_all();
      change_count_ += probed_nodes_ ? 1 : 0;
      probed_nodes_.reset();
    }
  }
}

Task<> SpaceProbe::run_round() {
  const Instant end_time = get_time() + kRoundInterval;
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : probed_nodes_.value()) {
    if (node.info.is_up()) {
      nodes.push_back(id);
    }
  }
  std::ranges::sort(nodes);
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, last_probed_node_));
  nodes.resize(std::min<size_t>(nodes.size(), kSpaceUpdatesPerSecond));
  last_probed_node_ = nodes.empty() ? NodeId() : nodes.back();
  const auto states = co_await load_disk_states(cluster_, nodes);
  for (const auto& [id, state] : states) {
    *probed_nodes_.value().at(id).info.mutable_space() = state.space();
  }
  ++change_count_;
  co_await sleep_until(end_time);
}

}  // namespace caldera
