#include <algorithm>

#include "management/membership.h"
#include "protocol/group_layout.h"
#include "simulation/fault_injector.h"
#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

// Long enough for a leader to notice that a replica has restarted.
constexpr Duration kRecoveryPollInterval = 3s;

}  // namespace

bool FaultInjector::slow_down_disk() {
  Node& node = draw_node_with_disk();
  const SimulatedDiskOptions& normal = cluster_.get_configuration().disk;
  return impair_nodes(
      {&node}, draw_duration(),
      [&] { node.disk->set_latency(normal.min_latency, draw_log_uniform(random_, 10ms, 2s)); },
      [&] { node.disk->set_latency(normal.min_latency, normal.max_latency); });
}

// The restart keeps the data of the failed write in the volatile cache, where a later power loss
// can still drop it.
bool FaultInjector::fail_disk_write() {
  Node& node = draw_node_with_disk();
  const auto begin = [&] {
    node.may_exit = true;
    node.disk->fail_next_write();
  };
  const auto end = [&] {
    node.may_exit = false;
    node.disk->cancel_write_failure();
    node.process.restart();
  };
  return control_process(node, draw_duration(), begin, end);
}

bool FaultInjector::corrupt_disk() {
  Node& node = draw_node_with_disk();
  const auto corrupt = [&] {
    for (int count = draw_one_of(random_, {1, 5, 50}); count > 0; --count) {
      node.disk->corrupt_random_byte();
    }
  };
  // A metadata node reads its disk only when it starts.
  if (node.role == NodeRole::kMetadata || random_.draw_bool(0.2)) {
    return damage_disk(node, corrupt);
  }
  if (!budget_.may_damage(node)) {
    return false;
  }
  record_damage(node);
  corrupt();
  return true;
}

bool FaultInjector::restore_old_disk() {
  Node& node = draw_node_with_disk();
  schedule_action(draw_duration(), [this, &node, image = node.disk->save_image()] {
    damage_disk(node, [&] { node.disk->restore_image(image); });
  });
  return true;
}

// A majority of the metadata replicas may then lack a committed entry.
bool FaultInjector::restore_old_disks_in_power_loss() {
  std::vector<std::pair<Node*, SimulatedDisk::Image>> images;
  for (const NodeRole role : {NodeRole::kMetadata, NodeRole::kStorage}) {
    for (Node* node : draw_nodes(role, draw_between(random_, 1, kParityFragmentCount))) {
      images.emplace_back(node, node->disk->save_image());
    }
  }
  run_actions_until(cluster_.get_simulator().get_time() + draw_log_uniform(random_, 1ms, 1s));
  wait_for_disk_write();
  if (!cut_all_power()) {
    return false;
  }
  for (auto& [node, image] : images) {
    if (budget_.may_damage(*node)) {
      record_damage(*node);
      node->disk->restore_image(std::move(image));
      monitor_recovery(*node);
    }
  }
  return true;
}

bool FaultInjector::erase_disk() {
  Node& node = draw_node_with_disk();
  return damage_disk(node, [&] { node.disk->erase(); });
}

bool FaultInjector::damage_disk(Node& node, const Action& damage) {
  const auto begin = [&] {
    record_damage(node);
    node.process.lose_power();
    damage();
  };
  const auto end = [this, &node] {
    node.process.restart();
    monitor_recovery(node);
  };
  return budget_.may_damage(node) && control_process(node, draw_duration(), begin, end);
}

void FaultInjector::record_damage(Node& node) {
  Report& report = cluster_.get_report();
  report.record_event("disk damaged: node={}", node.get_name());
  report.increment_counter(fmt::format("node.{}_disk_damaged", format_node_role(node.role)));
  budget_.add_damage(node);
}

void FaultInjector::monitor_recovery(Node& node) {
  if (node.role == NodeRole::kMetadata) {
    cluster_.get_client().execute(
        [&] { recovery_monitors_.spawn(wait_for_metadata_recovery(node)); });
  }
}

// Returns the node's share of the budget once it counts in the quorums of each of its groups again.
Task<> FaultInjector::wait_for_metadata_recovery(Node& node) {
  const std::string address = format_address(node.process.get_address());
  const auto is_recovered = [&](const proto::GroupHealth::Voter& voter) {
    return voter.address() == address && management::is_counted_in_quorums(voter);
  };
  co_await sleep_for(kRecoveryPollInterval);
  const management::Context context = cluster_.make_context();
  for (uint32_t group = 0; group < context.cluster.get_group_layouts().size();) {
    const auto health = co_await load_group_health(context, ShardId(group));
    if (!has_replica_at(context.cluster.get_group_layouts()[group], address) ||
        (health && std::ranges::any_of(health->voters(), is_recovered))) {
      ++group;
    } else {
      co_await sleep_for(kRecoveryPollInterval);
    }
  }
  budget_.remove_metadata_damage(node);
}

}  // namespace caldera::simulation
