#include "chunk/storage_link_monitor.h"

#include <algorithm>
#include <tuple>

#include "base/log.h"
#include "chunk/copysets.h"
#include "protocol/failure_domain.h"
#include "protocol/reachability_methods.h"
#include "rpc/builtin_methods.h"

namespace caldera {
namespace {

constexpr Duration kMinRoundDuration = 10s;
// In a large cluster, each probe costs a TLS handshake.
constexpr Duration kMinProbeInterval = 250ms;
// The guards of a stop and a drain wait for the first round.
constexpr Duration kFirstRoundProbeInterval = 20ms;
constexpr size_t kMinFirstRoundNodeCount = 256;
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
// An unreachable node exceeds both. The view reports a stopped node as down sooner.
constexpr Duration kMinOutageDuration = 10s;
constexpr size_t kMinFailureCount = 2;
constexpr Duration kRestartCheckInterval = 250ms;
// Below the idle timeout of an RPC connection.
constexpr Duration kMinConnectionLifetime = 25s;

}  // namespace

Task<Status> ping_storage_node(ClusterClient& cluster, Address address, Duration timeout) {
  proto::CheckReachabilityRequest request;
  request.set_padding(std::string(kReachabilityPaddingSize, '\0'));
  const auto reply = co_await cluster.get_rpc().call(
      address, rpc::RawMethod{rpc::kPing.id}, request.SerializeAsString(), {},
      {.timeout = timeout, .lane = rpc::Lane::kControl});
  co_return reply ? Status() : std::unexpected(reply.error());
}

ProbeOrder make_probe_order(const HashMap<NodeId, StorageNode>& nodes, uint32_t seed) {
  struct Entry {
    uint32_t rank = 0;  // Among the nodes of its host.
    uint64_t shuffle_key = 0;
    NodeId node;
    HostDomain host;
  };
  std::vector<Entry> entries;
  for (const auto& [id, node] : nodes) {
    entries.push_back({node.info.is_up() ? 0U : 1U, compute_shuffle_key(id, seed), id,
                       get_host_domain(id, node.info)});
  }
  const auto get_order = [](const Entry& entry) {
    return std::tuple(entry.rank, entry.shuffle_key);
  };
  std::ranges::sort(entries, {}, get_order);
  HashMap<HostDomain, uint32_t> node_counts;
  for (Entry& entry : entries) {
    entry.rank = node_counts[entry.host]++;
  }
  std::ranges::sort(entries, {}, get_order);
  ProbeOrder order{.host_count = node_counts.size()};
  std::ranges::transform(entries, std::back_inserter(order.nodes), &Entry::node);
  return order;
}

StorageLinkMonitor::StorageLinkMonitor(ClusterClient& cluster, const FailureDetector& detector)
    : cluster_(cluster), detector_(detector) {
  tasks_.spawn(probe_nodes_in_turn());
}

std::vector<NodeId> StorageLinkMonitor::list_unreachable_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, is_unreachable] : probed_nodes_) {
    if (is_unreachable) {
      nodes.push_back(node);
    }
  }
  if (untested_nodes_ && untested_nodes_->empty()) {
    nodes.emplace_back(kCompleteLinkReportMarker);
    // The commands of release 0.4.0 would report these as unreachable.
    if (cluster_.get_format_version() >= kFormatVersion5) {
      nodes.insert(nodes.end(), deferred_nodes_.begin(), deferred_nodes_.end());
    }
  }
  return nodes;
}

Task<> StorageLinkMonitor::probe_nodes_in_turn() {
  // Gateways that start together do not probe the same node together. A new seed in each round
  // would let two rounds pass between the probes of a node.
  const auto seed = static_cast<uint32_t>(cluster_.get_runtime().random());
  while (true) {
    auto [nodes, host_count] = make_probe_order(cluster_.get_storage_nodes(), seed);
    if (nodes.empty()) {
      co_await cluster_.wait_for_view(Instant::max());
      continue;
    }
    const Duration interval = std::max(kMinProbeInterval, kMinRoundDuration / std::ssize(nodes));
    size_t first_round_count = 0;
    if (!untested_nodes_) {
      first_round_count = std::min(nodes.size(), std::max(host_count, kMinFirstRoundNodeCount));
      untested_nodes_.emplace(nodes.begin(), nodes.begin() + first_round_count);
      for (const NodeId node : nodes) {
        answer_times_.emplace(node, Instant::min());
      }
      tasks_.spawn(defer_tests_of_started_nodes());
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      // A new node would otherwise wait for the rest of this round, and then for its turn.
      if (index >= std::max<size_t>(first_round_count, 1) &&
          cluster_.get_storage_nodes().size() > nodes.size()) {
        break;
      }
      co_await sleep_for(index < first_round_count ? kFirstRoundProbeInterval : interval);
      start_probe(nodes[index]);
      for (const NodeId suspect : detector_.get_probed_nodes()) {
        start_probe(suspect);
      }
      if (index >= first_round_count) {
        start_deferred_probes(interval / kFirstRoundProbeInterval);
      }
    }
  }
}

// A node may start behind another firewall or route. If it restarts before the view reports it as
// down, the only evidence is the closed connection of its last ping.
Task<> StorageLinkMonitor::defer_tests_of_started_nodes() {
  while (true) {
    co_await cluster_.wait_for_view(get_time() + kRestartCheckInterval);
    const Instant min_answer_time = get_time() - kMinConnectionLifetime;
    for (const auto& [id, node] : cluster_.get_storage_nodes()) {
      const auto [answer, is_new] = answer_times_.emplace(id, Instant::min());
      const bool is_disconnected =
          answer->second > min_answer_time &&
          !cluster_.get_rpc().get_server_identity(node.address, rpc::Lane::kControl);
      const auto probe = probed_nodes_.find(id);
      const bool is_unreachable = probe != probed_nodes_.end() && probe->second;
      if ((is_new || is_disconnected || !node.info.is_up()) && !is_unreachable &&
          node.info.state() != proto::NODE_STATE_RETIRED) {
        deferred_nodes_.insert(id);
      }
    }
  }
}

void StorageLinkMonitor::start_probe(NodeId node) {
  if (!is_node_up(node)) {
    defer_test(node);
  } else if (probed_nodes_.emplace(node, false).second) {
    tasks_.spawn(probe_until_answered(node));
  }
}

void StorageLinkMonitor::start_deferred_probes(size_t max_count) {
  std::erase_if(deferred_nodes_, [&](NodeId node) {
    const StorageNode* const storage_node = cluster_.find_storage_node(node);
    return storage_node == nullptr || storage_node->info.state() == proto::NODE_STATE_RETIRED;
  });
  std::vector<NodeId> nodes;
  for (const NodeId node : deferred_nodes_) {
    if (nodes.size() < max_count && is_node_up(node) && !probed_nodes_.contains(node)) {
      nodes.push_back(node);
    }
  }
  for (const NodeId node : nodes) {
    start_probe(node);
  }
}

void StorageLinkMonitor::defer_test(NodeId node) {
  if (untested_nodes_->erase(node) != 0) {
    deferred_nodes_.insert(node);
  }
}

// They belong to the first round if `failed_node` does.
void StorageLinkMonitor::start_host_probes(NodeId failed_node) {
  const HostDomain host =
      get_host_domain(failed_node, cluster_.find_storage_node(failed_node)->info);
  for (const auto& [id, node] : cluster_.get_storage_nodes()) {
    if (get_host_domain(id, node.info) == host && !probed_nodes_.contains(id)) {
      if (untested_nodes_->contains(failed_node)) {
        untested_nodes_->insert(id);
      } else if (deferred_nodes_.contains(failed_node)) {
        deferred_nodes_.insert(id);
      }
      start_probe(id);
    }
  }
}

Task<> StorageLinkMonitor::probe_until_answered(NodeId node) {
  const Instant start_time = get_time();
  // A restart of the node does not repair its link.
  const auto stays_unreachable = [&] {
    const StorageNode* const storage_node = cluster_.find_storage_node(node);
    return probed_nodes_.at(node) && storage_node != nullptr &&
           storage_node->info.state() == proto::NODE_STATE_ACTIVE;
  };
  const auto record_result = [&] {
    untested_nodes_->erase(node);
    deferred_nodes_.erase(node);
  };
  for (size_t failure_count = 1; is_node_up(node) || stays_unreachable(); ++failure_count) {
    const uint64_t view_count = cluster_.get_view_count();
    const Status reply = co_await ping_storage_node(
        cluster_, cluster_.find_storage_node(node)->address, kProbeTimeout);
    if (reply) {
      answer_times_[node] = get_time();
      record_result();
      break;
    }
    co_await sleep_for(kRetryDelay);
    if (failure_count == 1 && is_node_up(node)) {
      start_host_probes(node);
    }
    // Without a new view, the node may be down, or this gateway cut from the whole cluster.
    if (failure_count >= kMinFailureCount && get_time() - start_time >= kMinOutageDuration &&
        cluster_.get_view_count() != view_count && is_node_up(node) &&
        !std::exchange(probed_nodes_.at(node), true)) {
      record_result();
      log_warning("storage node is unreachable", {{"node", node}, {"error", reply.error()}});
    }
  }
  probed_nodes_.erase(node);
  defer_test(node);
}

bool StorageLinkMonitor::is_node_up(NodeId node) const {
  const StorageNode* const storage_node = cluster_.find_storage_node(node);
  return storage_node != nullptr && storage_node->info.is_up();
}

}  // namespace caldera
