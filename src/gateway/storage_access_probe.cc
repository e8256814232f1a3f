#include "gateway/storage_access_probe.h"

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

Task<bool> StorageAccessProbe::measure_storage_isolation() {
  const Semaphore::Permit lock = co_await lock_.acquire();
  if (get_time() < expiry_time_) {
    co_return is_isolated_;
  }
  std::vector<NodeId> nodes;
  std::vector<Task<Status>> pings;
  for (const auto& [id, node] : cluster_.get_storage_nodes()) {
    if (node.info.is_up()) {
      nodes.push_back(id);
      pings.push_back(ping_storage_node(cluster_, node.address, kPingTimeout));
    }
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
