// The schedule of faults, and the helpers that all fault types share.
#include "simulation/fault_injector.h"

#include <algorithm>

#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

constexpr Duration kMinFaultDuration = 20ms;
constexpr Duration kDiskWriteTimeout = 500ms;

}  // namespace

std::span<const FaultInjector::FaultType> FaultInjector::get_fault_types() {
  static constexpr FaultType kTypes[] = {
      {"connection_reset", &FaultInjector::reset_connections},
      {"delay", &FaultInjector::delay_traffic},
      {"partition", &FaultInjector::partition_network},
      {"one_way_partition", &FaultInjector::block_one_direction},
      {"partial_partition", &FaultInjector::block_role_links},
      {"flapping_rack", &FaultInjector::flap_rack},
      {"pause", &FaultInjector::pause_node},
      {"wall_clock_jump", &FaultInjector::shift_wall_clock},
      {"crash", &FaultInjector::crash_node},
      {"gateway_termination", &FaultInjector::terminate_gateway},
      {"node_power_loss", &FaultInjector::cut_node_power},
      {"gateway_and_storage_power_loss", &FaultInjector::cut_gateway_and_storage_power},
      {"metadata_power_loss", &FaultInjector::cut_metadata_power},
      {"cluster_power_loss", &FaultInjector::cut_all_power},
      {"slow_disk", &FaultInjector::slow_down_disk},
      {"failed_sync", &FaultInjector::fail_disk_write},
      {"bit_rot", &FaultInjector::corrupt_disk},
      {"old_disk", &FaultInjector::restore_old_disk},
      {"power_loss_with_old_disks", &FaultInjector::restore_old_disks_in_power_loss},
      {"empty_disk", &FaultInjector::erase_disk},
      {"metadata_termination", &FaultInjector::terminate_metadata_node},
      {"metadata_move", &FaultInjector::move_metadata_replicas},
      {"metadata_rebalance", &FaultInjector::rebalance_metadata},
      {"finalize_upgrade", &FaultInjector::finalize_upgrade},
      {"rack_power_loss", &FaultInjector::cut_rack_power},
      {"old_metadata_disk_in_partition", &FaultInjector::restore_old_metadata_disk_in_partition},
      {"old_storage_disks_in_partition", &FaultInjector::restore_old_storage_disks_in_partition},
      {"damaged_sectors", &FaultInjector::damage_sectors},
      {"damaged_stripe", &FaultInjector::damage_stripe},
      {"temporary_blank_disks", &FaultInjector::mount_blank_disks},
      {"temporary_old_disks", &FaultInjector::mount_old_disks},
      {"temporary_blank_metadata_disks", &FaultInjector::mount_blank_metadata_disks},
      {"temporary_old_metadata_disks", &FaultInjector::mount_old_metadata_disks},
      {"temporary_old_metadata_majority", &FaultInjector::mount_old_metadata_majority, true},
      {"empty_metadata_disks_in_vacancy", &FaultInjector::erase_metadata_disks_during_vacancy,
       true},
      {"old_metadata_disks_from_vacancy", &FaultInjector::restore_metadata_disks_from_vacancy},
      {"power_loss_with_absent_replicas", &FaultInjector::cut_all_power_with_absent_replicas},
      {"packet_loss", &FaultInjector::lose_packets},
      {"late_messages", &FaultInjector::delay_messages},
      {"requests_after_takeover", &FaultInjector::delay_requests_across_takeover},
      {"empty_disk_in_job", &FaultInjector::erase_disk_during_job},
      {"empty_disk_in_commit", &FaultInjector::erase_disk_during_commit},
      {"rollback_of_witnessed_commit", &FaultInjector::roll_back_witnessed_commit},
      {"reordered_map_loads", &FaultInjector::reorder_map_loads},
  };
  return kTypes;
}

std::vector<std::string_view> FaultInjector::list_fault_names() {
  auto names = get_fault_types() | std::views::filter(std::not_fn(&FaultType::is_disaster)) |
               std::views::transform(&FaultType::name);
  return {names.begin(), names.end()};
}

FaultInjector::FaultInjector(Cluster& cluster, FaultOptions options)
    : cluster_(cluster),
      ledger_(cluster.get_ledger()),
      options_(std::move(options)),
      random_(cluster.get_simulator().get_random()()),
      budget_(options_.limit, ledger_, cluster.get_configuration().metadata_node_count) {
  if (options_.limit != FaultLimit::kFaultModel) {
    ledger_.permit_loss();
  }
}

void FaultInjector::run_for(Duration duration) {
  const Simulator& simulator = cluster_.get_simulator();
  const Instant end_time = simulator.get_time() + duration;
  while (simulator.get_time() < end_time && !cluster_.get_report().get_violation()) {
    run_actions_for(random_.draw_duration(0s, options_.max_interval));
    if (random_.draw_bool(0.7)) {
      wait_for_disk_write();
    }
    inject_random_fault();
  }
  run_actions_for(draw_duration() / 2);
}

void FaultInjector::reduce_redundancy() {
  for (Node* worker : cluster_.get_nodes(NodeRole::kWorker)) {
    pause_process(*worker, 1h);
  }
  const auto inject = draw_one_of(
      random_, {&FaultInjector::restore_old_storage_disks_in_partition,
                &FaultInjector::restore_old_storage_disks_in_partition,
                &FaultInjector::mount_old_disks, &FaultInjector::erase_disk,
                &FaultInjector::damage_stripe, &FaultInjector::cut_gateway_and_storage_power});
  (this->*inject)();
  run_actions_for(3s);
}

void FaultInjector::end_faults() {
  is_ending_ = true;
  while (!actions_.empty() && !cluster_.get_report().get_violation()) {
    actions_.extract(actions_.begin()).mapped()();
  }
  recovery_monitors_.cancel_all();
  metadata_changes_.cancel_all();
}

void FaultInjector::inject_random_fault() {
  std::vector<const FaultType*> types;
  for (const FaultType& type : get_fault_types()) {
    if (const auto weight = options_.weights.find(type.name); weight != options_.weights.end()) {
      types.insert(types.end(), weight->second, &type);
    }
  }
  if (types.empty()) {
    return;
  }
  const FaultType& type = *draw_element(random_, types);
  if ((this->*type.inject)()) {
    cluster_.get_report().record_event("fault injected: type={}", type.name);
    cluster_.get_report().increment_counter(fmt::format("fault.{}", type.name));
  }
}

// The cluster is idle for most of the virtual time, so a fault at a uniformly random time would
// rarely interrupt an operation.
void FaultInjector::wait_for_disk_write() {
  const SimulatedDisk::Counters& counters = draw_node_with_disk().disk->get_counters();
  cluster_.run_until([&, count = counters.write_count] { return counters.write_count != count; },
                     kDiskWriteTimeout);
  run_actions_for(draw_log_uniform(random_, 10us, 5ms));
}

bool FaultInjector::wait_until_faults_end() {
  const Instant deadline = cluster_.get_simulator().get_time() + options_.max_duration;
  while (!actions_.empty() && actions_.rbegin()->first <= deadline) {
    run_actions_until(actions_.rbegin()->first);
  }
  return actions_.empty();
}

void FaultInjector::run_actions_until(Instant time) {
  const auto run_cluster_until = [&](Instant end_time) {
    cluster_.run_until([] { return false; }, end_time - cluster_.get_simulator().get_time());
  };
  while (!actions_.empty() && actions_.begin()->first <= time) {
    run_cluster_until(actions_.begin()->first);
    actions_.extract(actions_.begin()).mapped()();
  }
  run_cluster_until(time);
}

void FaultInjector::run_actions_for(Duration duration) {
  run_actions_until(cluster_.get_simulator().get_time() + duration);
}

void FaultInjector::schedule_action(Duration delay, Action action) {
  actions_.emplace(cluster_.get_simulator().get_time() + delay, std::move(action));
}

void FaultInjector::schedule_fault(Duration delay, Action fault) {
  schedule_action(delay, [this, fault = std::move(fault)] {
    if (!is_ending_ && !cluster_.get_report().get_violation()) {
      fault();
    }
  });
}

bool FaultInjector::impair_nodes(const NodeList& nodes, Duration duration, const Action& begin,
                                 Action end) {
  if (!budget_.may_impair(nodes)) {
    return false;
  }
  cluster_.get_report().record_event("fault started: nodes={} duration_ms={}",
                                     fmt::join(nodes | std::views::transform(&Node::get_name), ","),
                                     duration / 1ms);
  budget_.add_impairment(nodes);
  begin();
  schedule_action(duration, [this, nodes, end = std::move(end)] {
    budget_.remove_impairment(nodes);
    end();
  });
  return true;
}

bool FaultInjector::control_process(Node& node, Duration duration, const Action& begin,
                                    Action end) {
  const auto release = [this, &node, end = std::move(end)] {
    controlled_processes_.erase(node.get_name());
    end();
  };
  if (controlled_processes_.contains(node.get_name()) ||
      !impair_nodes({&node}, duration, begin, release)) {
    return false;
  }
  controlled_processes_.insert(node.get_name());
  return true;
}

Node& FaultInjector::draw_node() {
  return draw_node(draw_one_of(
      random_, {NodeRole::kStorage, NodeRole::kStorage, NodeRole::kMetadata, NodeRole::kMetadata,
                NodeRole::kGateway, NodeRole::kGateway, NodeRole::kWorker}));
}

Node& FaultInjector::draw_node(NodeRole role) { return *draw_nodes(role, 1).front(); }

Node& FaultInjector::draw_node_with_disk() {
  return draw_node(random_.draw_bool(0.65) ? NodeRole::kStorage : NodeRole::kMetadata);
}

NodeList FaultInjector::draw_nodes(NodeRole role, size_t count) {
  NodeList nodes = cluster_.get_nodes(role);
  while (nodes.size() > count) {
    nodes.erase(nodes.begin() + random_.draw_below(nodes.size()));
  }
  return nodes;
}

NodeList FaultInjector::draw_rack(std::initializer_list<NodeRole> roles) {
  const std::string& rack = draw_node(NodeRole::kStorage).rack;
  NodeList nodes;
  for (Node& node : cluster_.get_nodes()) {
    if (node.rack == rack && std::ranges::count(roles, node.role) != 0) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Duration FaultInjector::draw_duration() {
  return random_.draw_bool(0.5)
             ? draw_log_uniform(random_, kMinFaultDuration, options_.max_duration)
             : random_.draw_duration(kMinFaultDuration, options_.max_duration);
}

}  // namespace caldera::simulation
