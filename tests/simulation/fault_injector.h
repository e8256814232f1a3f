#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "simulation/fault_budget.h"

namespace caldera::simulation {

struct FaultOptions {
  std::map<std::string_view, uint32_t> weights;  // By fault name. Absent faults do not occur.
  Duration max_interval = 2s;                    // Between the starts of two faults.
  Duration max_duration = 6s;
};

// Injects random faults within a FaultBudget. It knows nothing of the workload. The cluster must
// have full redundancy at construction.
class FaultInjector {
 public:
  static std::vector<std::string_view> list_fault_names();

  FaultInjector(Cluster& cluster, FaultOptions options);

  // Runs the simulation under faults for `duration`, and then ends every fault.
  void run_for(Duration duration);

 private:
  using Action = std::function<void()>;

  struct FaultType {
    std::string_view name;
    bool (FaultInjector::*inject)();  // Returns false if the fault is not possible now.
  };

  static std::span<const FaultType> get_fault_types();

  void inject_random_fault();
  void wait_for_disk_write();
  void run_actions_until(Instant time);
  void schedule_action(Duration delay, Action action);

  // Network faults.
  bool reset_connections();
  bool delay_traffic();
  bool partition_network();
  bool block_one_direction();
  bool block_role_links();
  bool flap_rack();

  // Process faults.
  bool pause_node();
  bool shift_wall_clock();
  bool crash_node();
  bool terminate_gateway();
  bool terminate_metadata_node();
  bool cut_node_power();
  bool cut_gateway_and_storage_power();
  bool cut_metadata_power();
  bool cut_all_power();

  // Disk faults.
  bool slow_down_disk();
  bool fail_disk_write();
  bool corrupt_disk();
  bool restore_old_disk();
  bool restore_old_disks_in_power_loss();
  bool erase_disk();

  // Changes by an operator, which run during the other faults.
  bool move_metadata_replicas();
  bool rebalance_metadata();
  bool start_metadata_change(Task<Status> change);
  Task<> record_metadata_change(Task<Status> change);

  // Calls `begin` now and `end` after `duration`, unless the budget forbids impairing `nodes`.
  bool impair_nodes(const NodeList& nodes, Duration duration, const Action& begin, Action end);
  // Like impair_nodes(), for a fault that controls a process. A process has one at a time.
  bool control_process(Node& node, Duration duration, const Action& begin, Action end);
  bool cut_power(const NodeList& nodes);
  bool block_links(const NodeList& impaired, const SimulatedLinks::HostList& sources,
                   const SimulatedLinks::HostList& destinations, bool is_symmetric,
                   Duration duration);
  // Cuts the power of `node`, applies `damage` to its disk, and restarts it later.
  bool damage_disk(Node& node, const Action& damage);
  void record_damage(Node& node);
  void monitor_recovery(Node& node);
  Task<> wait_for_metadata_recovery(Node& node);

  Node& draw_node();
  Node& draw_node(NodeRole role);
  Node& draw_node_with_disk();
  NodeList draw_nodes(NodeRole role, size_t count);
  Duration draw_duration();
  SimulatedLinks::HostList list_other_hosts(const NodeList& nodes);

  Cluster& cluster_;
  FaultOptions options_;
  SeededRandom random_;
  FaultBudget budget_;
  std::multimap<Instant, Action> actions_;
  std::set<std::string> controlled_processes_;
  std::map<std::pair<std::string, std::string>, uint32_t> link_block_counts_;
  TaskScope recovery_monitors_;
  TaskScope metadata_changes_;
};

}  // namespace caldera::simulation
