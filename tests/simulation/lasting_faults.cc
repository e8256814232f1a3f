// The faults of a round that requires progress.
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr Duration kLastingDuration = 10h;  // Exceeds all steps of a round.

void restart_repeatedly(EventQueue& events, Process& process, Duration interval,
                        const std::shared_ptr<bool>& is_active) {
  if (*is_active) {
    process.restart();
    events.schedule_at(events.get_time() + interval, [&events, &process, interval, is_active] {
      restart_repeatedly(events, process, interval, is_active);
    });
  }
}

}  // namespace

ImpairedStorage FaultInjector::inject_lasting_faults(uint32_t max_storage_count,
                                                     uint32_t max_metadata_count) {
  ImpairedStorage storage;
  const std::pair<NodeRole, uint32_t> limits[] = {
      {NodeRole::kStorage, max_storage_count},
      {NodeRole::kMetadata, max_metadata_count},
      {NodeRole::kWorker, cluster_.get_configuration().worker_count - 1}};
  for (const auto& [role, limit] : limits) {
    const size_t count = random_.draw_bool(0.6) ? limit : draw_between(random_, 0, limit);
    for (Node* node : draw_nodes(role, count)) {
      run_actions_for(draw_log_uniform(random_, 1ms, 3s));
      const std::string_view type = inject_lasting_fault(*node);
      cluster_.get_report().record_event("lasting fault: node={} type={}", node->get_name(), type);
      cluster_.get_report().increment_counter(fmt::format("lasting_fault.{}", type));
      if (role == NodeRole::kStorage) {
        (type == "cut_links" || type == "restart_loop" ? storage.unreliable_nodes
                                                       : storage.stopped_nodes)
            .push_back(node);
      }
    }
  }
  return storage;
}

std::string_view FaultInjector::inject_lasting_fault(Node& node) {
  const auto restart = [&node] { node.process.restart(); };
  const std::string_view type = draw_one_of<std::string_view>(
      random_, {"crash", "power_loss", "pause", "partition", "no_input", "no_output", "cut_links",
                "cut_links", "restart_loop", node.disk != nullptr ? "hung_disk" : "pause"});
  if (type == "crash") {
    control_process(node, kLastingDuration, [&] { node.process.crash(); }, restart);
  } else if (type == "power_loss") {
    control_process(node, kLastingDuration, [&] { node.process.lose_power(); }, restart);
  } else if (type == "pause") {
    pause_process(node, kLastingDuration);
  } else if (type == "partition") {
    isolate_nodes({&node}, kLastingDuration);
  } else if (type == "no_input") {
    block_links({&node}, list_other_hosts({&node}), {node.get_name()}, false, kLastingDuration);
  } else if (type == "no_output") {
    block_links({&node}, {node.get_name()}, list_other_hosts({&node}), false, kLastingDuration);
  } else if (type == "cut_links") {
    NodeList peers = draw_nodes(draw_node().role, draw_one_of(random_, {1, 2, 100}));
    std::erase(peers, &node);
    separate_nodes({&node}, peers, kLastingDuration);
  } else if (type == "restart_loop") {
    const auto is_active = std::make_shared<bool>(true);
    const auto begin = [&] {
      restart_repeatedly(cluster_.get_simulator().get_events(), node.process,
                         draw_log_uniform(random_, 200ms, 3s), is_active);
    };
    control_process(node, kLastingDuration, begin, [is_active] { *is_active = false; });
  } else {
    const auto end = [&node, normal = cluster_.get_configuration().disk] {
      node.process.lose_power();  // Abandons the requests in progress.
      node.disk->set_latency(normal.min_latency, normal.max_latency);
      node.process.restart();
    };
    control_process(
        node, kLastingDuration, [&] { node.disk->set_latency(kLastingDuration, kLastingDuration); },
        end);
  }
  return type;
}

}  // namespace caldera::simulation
