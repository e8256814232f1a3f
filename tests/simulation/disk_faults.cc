#include <algorithm>

#include "management/membership.h"
#include "protocol/group_layout.h"
#include "protocol/shard_methods.h"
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

// Several flipped bits may hit all copies of a structure, and so cost the whole disk.
bool FaultInjector::corrupt_disk() {
  Node& node = draw_node_with_disk();
  const CellLedger::CellList cells = ledger_.list_host_cells(node.get_name());
  if (!may_damage(node, cells)) {
    return false;
  }
  const auto corrupt = [&] {
    for (int count = draw_one_of(random_, {1, 5, 50}); count > 0; --count) {
      node.monitored_disk->has_multiple_bit_flips |= count > 1;
      node.disk->corrupt_random_byte();
    }
    ledger_.destroy_cells(cells, true);
    damaged_structures_.insert(node.get_name());
  };
  // A metadata node reads its disk only when it starts. A running storage node would go on
  // accepting cells, which only a limit on the number of damaged nodes protects.
  if (node.role == NodeRole::kMetadata || options_.limit != FaultLimit::kFaultModel ||
      random_.draw_bool(0.2)) {
    return damage_disk(node, draw_duration(), corrupt);
  }
  record_damage(node);
  corrupt();
  ledger_.destroy_future_cells(node.get_name());
  return true;
}

bool FaultInjector::restore_old_disk() {
  Node& node = draw_node_with_disk();
  const Duration delay = draw_duration();
  schedule_disk_rollback(node, delay, draw_duration());
  return true;
}

// A majority of the metadata replicas may then lack a committed entry.
bool FaultInjector::restore_old_disks_in_power_loss() {
  ImageList images;
  for (const NodeRole role : {NodeRole::kMetadata, NodeRole::kStorage}) {
    for (Node* node : draw_nodes(role, draw_between(random_, 1, kParityFragmentCount))) {
      if (!node->has_substitute_disk) {
        images.emplace_back(node, node->monitored_disk->save_image());
      }
    }
  }
  run_actions_for(draw_log_uniform(random_, 1ms, 1s));
  wait_for_disk_write();
  if (!cut_all_power()) {
    return false;
  }
  for (auto& [node, image] : images) {
    const CellLedger::CellList cells = ledger_.list_host_cells(node->get_name(), image.time);
    if (may_damage(*node, cells)) {
      record_damage(*node);
      ledger_.destroy_cells(cells, false);
      cluster_.get_monitor().record_old_image(node->get_name(), image.time, false);
      node->monitored_disk->restore_image(std::move(image));
      monitor_recovery(*node);
    }
  }
  return true;
}

// The isolated replicas and the one with the old disk are a majority that lacks committed entries.
// All replicas that hold them are silent.
bool FaultInjector::restore_old_metadata_disk_in_partition() {
  NodeList nodes = cluster_.get_nodes(NodeRole::kMetadata);
  nodes.resize(cluster_.get_configuration().metadata_node_count);
  shuffle_elements(random_, nodes);
  const auto middle = nodes.begin() + budget_.get_metadata_failure_limit();
  const Duration partition_duration = random_.draw_duration(500ms, 4s);
  if (!isolate_nodes({nodes.begin(), middle}, partition_duration + 1ms)) {
    return false;
  }
  schedule_disk_rollback(**middle, partition_duration, 0s);
  schedule_fault(partition_duration, [this, holders = NodeList(middle + 1, nodes.end())] {
    const Duration pause_duration = random_.draw_duration(1s, 15s);
    for (Node* node : holders) {
      pause_process(*node, pause_duration);
      // Otherwise the entries that wait on the blocked links would still arrive.
      cluster_.get_simulator().get_links().reset_connections(node->get_name());
    }
  });
  return true;
}

// The nodes may reach the cluster group's leader, and not that of a shard.
bool FaultInjector::restore_old_storage_disks_in_partition() {
  const NodeList nodes =
      draw_nodes(NodeRole::kStorage, draw_between(random_, 1, kParityFragmentCount));
  const Duration delay = random_.draw_duration(500ms, 3s);
  for (Node* node : nodes) {
    schedule_disk_rollback(*node, delay, 0s);
  }
  schedule_fault(delay, [this, nodes] {
    if (const std::string& leader = cluster_.get_monitor().get_last_commit_host();
        !leader.empty()) {
      const Duration duration = 3s + draw_duration();
      if (separate_nodes(nodes, {&cluster_.get_node(leader)}, duration)) {
        block_reconciliation(nodes, duration);
      }
    }
  });
  return true;
}

// Followers would forward these requests around a cut link.
void FaultInjector::block_reconciliation(const NodeList& nodes, Duration duration) {
  if (interceptor_) {
    return;
  }
  const auto drop_request = [nodes](const InterceptedMessage& message) {
    const bool is_reconciliation = message.method_id == methods::kListReferences.id ||
                                   message.method_id == methods::kReportMissing.id;
    if (!is_reconciliation ||
        std::ranges::count(nodes, message.client_host, &Node::get_name) == 0) {
      message.deliver();
    }
  };
  impair_nodes(
      {}, duration, [&] { interceptor_.emplace(cluster_, drop_request); },
      [this] { interceptor_.reset(); });
}

bool FaultInjector::erase_disk() {
  Node& node = draw_node_with_disk();
  return replace_disk(node, node.monitored_disk->make_blank_image(), draw_duration());
}

// The erased disks can be half of the remaining voters.
bool FaultInjector::erase_metadata_disks_during_vacancy() {
  const auto draw_minority = [this] {
    return draw_nodes(NodeRole::kMetadata,
                      draw_between(random_, 1, budget_.get_metadata_failure_limit()));
  };
  const Duration delay = cluster_.get_configuration().metadata.raft.replica.vacancy_timeout + 1s;
  if (delay > options_.max_duration || !isolate_nodes(draw_minority(), delay + draw_duration())) {
    return false;
  }
  for (Node* node : draw_minority()) {
    schedule_fault(
        delay, [this, node] { replace_disk(*node, node->monitored_disk->make_blank_image(), 0s); });
  }
  return true;
}

void FaultInjector::schedule_disk_rollback(Node& node, Duration delay, Duration downtime) {
  if (node.has_substitute_disk) {
    return;
  }
  Action rollback = [this, &node, image = node.monitored_disk->save_image(), downtime] {
    replace_disk(node, image, downtime);
  };
  schedule_action(delay, [this, rollback = std::move(rollback)] {
    if (is_ending_) {
      pending_rollbacks_.push_back(rollback);
    } else if (!cluster_.get_report().get_violation()) {
      rollback();
    }
  });
}

void FaultInjector::apply_pending_rollbacks() {
  for (const Action& rollback : std::exchange(pending_rollbacks_, {})) {
    rollback();
    end_faults();
  }
}

bool FaultInjector::replace_disk(Node& node, const MonitoredDisk::Image& image, Duration downtime) {
  const CellLedger::CellList cells = ledger_.list_host_cells(node.get_name(), image.time);
  return may_damage(node, cells) && damage_disk(node, downtime, [&] {
           ledger_.destroy_cells(cells, false);
           node.monitored_disk->restore_image(image);
           cluster_.get_monitor().record_old_image(node.get_name(), image.time, false);
           if (image.time == Instant::min() && !node.has_substitute_disk) {
             cluster_.get_monitor().record_erasure(node.get_name());
           }
         });
}

// A metadata disk that is lost among substitutes adopts their history, which only a forced quorum
// removes.
bool FaultInjector::may_damage(Node& node, const CellLedger::CellList& cells) const {
  if (node.role == NodeRole::kMetadata && cluster_.has_metadata_substitute() &&
      !options_.permits_metadata_disasters) {
    return false;
  }
  return !node.has_substitute_disk && budget_.may_damage(node, cells);
}

bool FaultInjector::damage_disk(Node& node, Duration downtime, const Action& damage) {
  const auto begin = [&] {
    record_damage(node);
    node.process.lose_power();
    damage();
  };
  const auto end = [this, &node] {
    node.process.restart();
    monitor_recovery(node);
  };
  return control_process(node, downtime, begin, end);
}

void FaultInjector::record_damage(Node& node) {
  Report& report = cluster_.get_report();
  report.record_event("disk damaged: node={}", node.get_name());
  report.increment_counter(fmt::format("node.{}_disk_damaged", format_node_role(node.role)));
  node.was_disk_damaged = true;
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
    if (cluster_.has_metadata_substitute()) {
      co_await sleep_for(kRecoveryPollInterval);
      continue;
    }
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
