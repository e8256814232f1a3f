#include <algorithm>

#include "protocol/shard_methods.h"
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

using HostList = SimulatedLinks::HostList;

HostList list_hosts(const NodeList& nodes) {
  const auto names = nodes | std::views::transform(&Node::get_name);
  return {names.begin(), names.end()};
}

}  // namespace

bool FaultInjector::reset_connections() {
  const std::string host =
      random_.draw_bool(0.2) ? std::string(Cluster::kClientHost) : draw_node().get_name();
  const std::string peer = random_.draw_bool(0.5) ? "" : draw_node().get_name();
  cluster_.get_report().record_event("connections reset: host={} peer={}", host, peer);
  cluster_.get_simulator().get_links().reset_connections(host, peer);
  return true;
}

bool FaultInjector::delay_traffic() {
  Node& node = draw_node();
  SimulatedLinks& links = cluster_.get_simulator().get_links();
  return impair_nodes(
      {&node}, draw_duration(),
      [&] { links.set_host_delay(node.get_name(), draw_log_uniform(random_, 1ms, 2s)); },
      [&] { links.set_host_delay(node.get_name(), 0s); });
}

bool FaultInjector::lose_packets() {
  Node& node = draw_node();
  SimulatedLinks& links = cluster_.get_simulator().get_links();
  return impair_nodes(
      {&node}, draw_duration(),
      [&] { links.set_host_loss(node.get_name(), draw_one_of(random_, {0.02, 0.2})); },
      [&] { links.set_host_loss(node.get_name(), 0); });
}

// Delays single RPC messages of some methods. Their callers repeat them, so copies of a request
// arrive seconds apart, also after this fault has ended.
bool FaultInjector::delay_messages() {
  if (interceptor_) {
    return false;
  }
  const double probability = draw_one_of(random_, {0.03, 0.2, 0.5});
  const Duration max_delay = draw_one_of<Duration>(random_, {500ms, 3s, 12s});
  const auto delay_message =
      [=, this, is_selected = std::map<uint16_t, bool>()](InterceptedMessage message) mutable {
        // Storage nodes rely on the order of a connection. Metadata requests also take other
        // routes.
        const bool is_ordered =
            message.is_request && cluster_.get_node(message.server_host).role == NodeRole::kStorage;
        if (is_ordered ||
            !is_selected.try_emplace(message.method_id, random_.draw_bool(0.4)).first->second ||
            !random_.draw_bool(probability)) {
          message.deliver();
          return;
        }
        deliver_after(std::move(message), random_.draw_duration(0s, max_delay));
      };
  return impair_nodes(
      {}, 2 * draw_duration(), [&] { interceptor_.emplace(cluster_, delay_message); },
      [this] { interceptor_.reset(); });
}

void FaultInjector::deliver_after(InterceptedMessage message, Duration delay) {
  cluster_.get_report().increment_counter(message.is_request ? "network.late_request"
                                                             : "network.late_response");
  EventQueue& events = cluster_.get_simulator().get_events();
  events.schedule_at(events.get_time() + delay, std::move(message.deliver));
}

// Withholds some requests of a gateway, which then pauses. They arrive after the other gateways
// could take its volumes and have stopped, and before it resumes.
bool FaultInjector::delay_requests_across_takeover() {
  constexpr Duration kStepInterval = 300ms;
  if (interceptor_) {
    return false;
  }
  Node& gateway = draw_node(NodeRole::kGateway);
  const auto deliveries = std::make_shared<std::vector<Action>>();
  const auto hold_request = [this, &gateway, deliveries](InterceptedMessage message) {
    const double probability = message.method_id == methods::kOpenAttachment.id ? 0.3 : 0.03;
    if (message.is_request && message.client_host == gateway.get_name() &&
        cluster_.get_node(message.server_host).role == NodeRole::kMetadata &&
        random_.draw_bool(probability)) {
      deliveries->push_back(std::move(message.deliver));
    } else {
      message.deliver();
    }
  };
  const Duration pause_delay = random_.draw_duration(2s, 6s);
  const Duration takeover_duration =
      cluster_.get_configuration().metadata.shard.lease_duration + random_.draw_duration(500ms, 4s);
  schedule_fault(pause_delay, [=, this, &gateway] {
    pause_process(gateway, takeover_duration + 2 * kStepInterval);
  });
  schedule_fault(pause_delay + takeover_duration, [=, this] {
    for (Node* node : cluster_.get_nodes(NodeRole::kGateway)) {
      terminate_gateway_process(*node, 3 * kStepInterval);  // Skips the paused one.
    }
  });
  schedule_action(pause_delay + takeover_duration + kStepInterval,
                  [deliveries] { std::ranges::for_each(*deliveries, &Action::operator()); });
  return impair_nodes(
      {}, pause_delay, [&] { interceptor_.emplace(cluster_, hold_request); },
      [this] { interceptor_.reset(); });
}

bool FaultInjector::partition_network() {
  NodeList side = {&draw_node()};
  const double probability = draw_one_of(random_, {0.0, 0.15, 0.5});
  for (Node& node : cluster_.get_nodes()) {
    if (&node != side.front() && random_.draw_bool(probability)) {
      side.push_back(&node);
    }
  }
  return isolate_nodes(side, draw_duration());
}

bool FaultInjector::block_one_direction() {
  const NodeList side = {&draw_node()};
  HostList sources = list_hosts(side);
  HostList destinations = list_other_hosts(side);
  if (random_.draw_bool(0.5)) {
    std::swap(sources, destinations);
  }
  return block_links(side, sources, destinations, false, draw_duration());
}

// Separates one node from some or all nodes of one role.
bool FaultInjector::block_role_links() {
  Node& node = draw_node();
  NodeList peers = draw_nodes(draw_node_with_disk().role, draw_one_of(random_, {1, 4, 100}));
  std::erase(peers, &node);
  return separate_nodes({&node}, peers, draw_duration());
}

bool FaultInjector::flap_rack() {
  const NodeList nodes = draw_rack({NodeRole::kStorage});
  const Duration period = draw_log_uniform(random_, 100ms, 4s);
  for (int index = draw_between(random_, 2, 8); index > 0; --index) {
    schedule_action(period * (index - 1),
                    [this, nodes, period] { isolate_nodes(nodes, period / 2); });
  }
  return true;
}

bool FaultInjector::isolate_nodes(const NodeList& nodes, Duration duration) {
  return block_links(nodes, list_hosts(nodes), list_other_hosts(nodes), true, duration);
}

bool FaultInjector::separate_nodes(const NodeList& nodes, const NodeList& peers,
                                   Duration duration) {
  return block_links(nodes, list_hosts(nodes), list_hosts(peers), true, duration);
}

bool FaultInjector::block_links(const NodeList& impaired, const HostList& sources,
                                const HostList& destinations, bool is_symmetric,
                                Duration duration) {
  std::vector<std::pair<std::string, std::string>> blocked;
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations) {
      blocked.emplace_back(source, destination);
      if (is_symmetric) {
        blocked.emplace_back(destination, source);
      }
    }
  }
  SimulatedLinks& links = cluster_.get_simulator().get_links();
  const auto block = [&] {
    for (const auto& link : blocked) {
      ++link_block_counts_[link];
      links.block_link(link.first, link.second);
    }
  };
  const auto unblock = [this, &links, blocked] {
    for (const auto& link : blocked) {
      if (--link_block_counts_[link] == 0) {
        links.unblock_link(link.first, link.second);
      }
    }
  };
  return impair_nodes(impaired, duration, block, unblock);
}

// The clients are often on neither side, so that they reach a gateway that has been cut off.
HostList FaultInjector::list_other_hosts(const NodeList& nodes) {
  HostList hosts;
  for (Node& node : cluster_.get_nodes()) {
    if (std::ranges::count(nodes, &node) == 0) {
      hosts.push_back(node.get_name());
    }
  }
  if (random_.draw_bool(0.3)) {
    hosts.emplace_back(Cluster::kClientHost);
  }
  return hosts;
}

}  // namespace caldera::simulation
