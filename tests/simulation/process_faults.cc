#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {

bool FaultInjector::pause_node() {
  Node& node = draw_node();
  return pause_process(node, draw_duration());
}

bool FaultInjector::pause_process(Node& node, Duration duration) {
  return control_process(
      node, duration, [&] { node.process.pause(); }, [&] { node.process.resume(); });
}

bool FaultInjector::shift_wall_clock() {
  const Duration shift = draw_log_uniform(random_, 1s, 10'000h);
  draw_node().process.get_clock().shift_wall_time(random_.draw_bool(0.5) ? shift : -shift);
  return true;
}

bool FaultInjector::crash_node() {
  Node& node = draw_node();
  return control_process(
      node, draw_duration(), [&] { node.process.crash(); }, [&] { node.process.restart(); });
}

bool FaultInjector::terminate_gateway() {
  Node& node = draw_node(NodeRole::kGateway);
  return terminate_gateway_process(node, draw_duration());
}

bool FaultInjector::terminate_gateway_process(Node& node, Duration downtime) {
  const auto begin = [&] {
    node.may_exit = true;
    node.termination_requested.notify_all();
  };
  const auto end = [&] {
    node.may_exit = false;
    node.process.restart();
  };
  return control_process(node, downtime, begin, end);
}

bool FaultInjector::terminate_metadata_node() {
  Node& node = draw_node(NodeRole::kMetadata);
  const auto begin = [&] {
    node.may_exit = true;
    node.termination.set_value({});
  };
  const auto end = [&] {
    node.may_exit = false;
    node.process.restart();
  };
  return control_process(node, draw_duration(), begin, end);
}

bool FaultInjector::cut_node_power() { return cut_power({&draw_node()}); }

bool FaultInjector::cut_gateway_and_storage_power() {
  NodeList nodes = draw_nodes(NodeRole::kStorage, kParityFragmentCount);
  nodes.push_back(&draw_node(NodeRole::kGateway));
  return cut_power(nodes);
}

bool FaultInjector::cut_metadata_power() {
  const uint32_t node_count = cluster_.get_configuration().metadata_node_count;
  return cut_power(draw_nodes(NodeRole::kMetadata, draw_between(random_, 2, node_count)));
}

bool FaultInjector::cut_rack_power() {
  return cut_power(draw_rack({NodeRole::kStorage, NodeRole::kMetadata}));
}

// All nodes return within a second, so none counts as impaired, and some metadata nodes may have
// lost data.
bool FaultInjector::cut_all_power() {
  if (!controlled_processes_.empty()) {
    return false;
  }
  for (Node& node : cluster_.get_nodes()) {
    controlled_processes_.insert(node.get_name());
    node.process.lose_power();
    schedule_action(random_.draw_duration(0s, 1s), [this, &node] {
      controlled_processes_.erase(node.get_name());
      node.process.restart();
    });
  }
  return true;
}

bool FaultInjector::cut_power(const NodeList& nodes) {
  bool is_injected = false;
  for (Node* node : nodes) {
    is_injected |= control_process(
        *node, draw_duration(), [node] { node->process.lose_power(); },
        [node] { node->process.restart(); });
  }
  return is_injected;
}

}  // namespace caldera::simulation
