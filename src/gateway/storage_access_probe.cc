#include "gateway/storage_access_probe.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "chunk/storage_link_monitor.h"
#include "protocol/failure_domain.h"
#include "protocol/geometry.h"

namespace caldera {
namespace {

constexpr Duration kResultLifetime = 900ms;

// Whether `unreachable_nodes` prevent a write, or may prevent a read.
bool can_stall_requests(const ClusterClient& cluster, const std::set<NodeId>& unreachable_nodes) {
  std::set<HostDomain> active_hosts;
  std::set<HostDomain> writable_hosts;
  std::set<HostDomain> missing_hosts;
  bool has_failed_link = false;
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.state() == proto::NODE_STATE_RETIRED) {
      continue;
    }
    const HostDomain host = get_host_domain(id, node.info);
    const bool is_reachable = node.info.is_up() && !unreachable_nodes.contains(id);
    has_failed_link |= node.info.is_up() && !is_reachable;
    if (!is_reachable) {
      missing_hosts.insert(host);
    }
    if (node.info.is_up() && node.info.state() == proto::NODE_STATE_ACTIVE) {
      active_hosts.insert(host);
      if (is_reachable) {
        writable_hosts.insert(host);
      }
    }
  }
  return (active_hosts.size() >= kFragmentCount && writable_hosts.size() < kFragmentCount) ||
         (has_failed_link && missing_hosts.size() > kParityFragmentCount);
}

}  // namespace

std::vector<NodeId> StorageAccessProbe::select_nodes() {
  if (!seed_) {
    seed_ = static_cast<uint32_t>(cluster_.get_runtime().random());
  }
  std::vector<NodeId> nodes;
  const auto add_nodes = [&](const std::vector<NodeId>& candidates) {
    const auto is_new_and_up = [&](NodeId id) {
      const StorageNode* const node = cluster_.find_storage_node(id);
      return node != nullptr && node->info.is_up() && std::ranges::count(nodes, id) == 0;
    };
    for (const NodeId id :
         candidates | std::views::filter(is_new_and_up) | std::views::take(kMaxSampleCount)) {
      nodes.push_back(id);
    }
  };
  add_nodes(make_probe_order(cluster_.get_storage_nodes(), *seed_).nodes);
  add_nodes(detector_.get_probed_nodes());
  return nodes;
}

Task<bool> StorageAccessProbe::measure_storage_isolation() {
  const Semaphore::Permit lock = co_await lock_.acquire();
  if (get_time() < expiry_time_) {
    co_return is_isolated_;
  }
  const std::vector<NodeId> nodes = select_nodes();
  std::vector<Task<Status>> pings;
  pings.reserve(nodes.size());
  for (const NodeId id : nodes) {
    pings.push_back(
        ping_storage_node(cluster_, cluster_.find_storage_node(id)->address, kPingTimeout));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(pings));
  std::set<NodeId> unreachable_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!results[index]) {
      unreachable_nodes.insert(nodes[index]);
    }
  }
  is_isolated_ = can_stall_requests(cluster_, unreachable_nodes);
  expiry_time_ = get_time() + kResultLifetime;
  co_return is_isolated_;
}

}  // namespace caldera
