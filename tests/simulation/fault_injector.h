#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "simulation/fault_budget.h"
#include "simulation/message_interceptor.h"

namespace caldera::simulation {

struct FaultOptions {
  std::map<std::string_view, uint32_t> weights;  // By fault name. Absent faults do not occur.
  Duration max_interval = 2s;                    // Between the starts of two faults.
  Duration max_duration = 6s;
  FaultLimit limit = FaultLimit::kFaultModel;
  // Permits the schedules that only a forced quorum may end, which revokes attachments.
  bool permits_metadata_disasters = false;
};

struct ImpairedStorage {
  NodeList stopped_nodes;     // These serve no peer, and so must be repaired.
  NodeList unreliable_nodes;  // These serve some peers, or for most of the time.
};

// Injects random faults within a FaultBudget. It knows nothing of the workload. The cluster must
// have full redundancy at construction.
class FaultInjector {
 public:
  // Omits the faults that require `permits_metadata_disasters`.
  static std::vector<std::string_view> list_fault_names();

  FaultInjector(Cluster& cluster, FaultOptions options);

  // Runs the simulation under faults for `duration`. Those that are active then stay so.
  void run_for(Duration duration);

  // Pauses the workers until end_faults(), and takes cells from some storage nodes.
  void reduce_redundancy();

  // Impairs storage nodes, metadata nodes and all workers but one until end_faults(), in ways that
  // destroy no data.
  ImpairedStorage inject_lasting_faults(uint32_t max_storage_count, uint32_t max_metadata_count);

  // Ends the faults of processes and of the network.
  void end_faults();

  // Gives each node that runs on a substitute disk its own disk again.
  void return_disks();

  // Applies the disk rollbacks that were pending at end_faults(), which defers them because an
  // earlier status does not account for them.
  void apply_pending_rollbacks();

 private:
  using Action = std::function<void()>;
  using ImageList = std::vector<std::pair<Node*, MonitoredDisk::Image>>;

  struct FaultType {
    std::string_view name;
    bool (FaultInjector::*inject)();  // Returns false if the fault is not possible now.
    bool is_disaster = false;
  };

  static std::span<const FaultType> get_fault_types();

  void inject_random_fault();
  void wait_for_disk_write();
  // Returns false after a timeout, because the budget may defer the return of a disk without end.
  bool wait_until_faults_end();
  void run_actions_until(Instant time);
  void run_actions_for(Duration duration);
  void schedule_action(Duration delay, Action action);
  // Like schedule_action(), but end_faults() discards `fault`.
  void schedule_fault(Duration delay, Action fault);

  // Returns the type of the fault.
  std::string_view inject_lasting_fault(Node& node);

  // Network faults.
  bool reset_connections();
  bool delay_traffic();
  bool lose_packets();
  bool delay_messages();
  bool delay_requests_across_takeover();
  bool partition_network();
  bool block_one_direction();
  bool block_role_links();
  bool flap_rack();

  // Faults at one step of a protocol.
  bool erase_disk_during_job();
  bool erase_disk_during_commit();
  bool roll_back_witnessed_commit();
  bool reorder_map_loads();

  // Process faults.
  bool pause_node();
  bool shift_wall_clock();
  bool crash_node();
  bool terminate_gateway();
  bool terminate_metadata_node();
  bool cut_node_power();
  bool cut_gateway_and_storage_power();
  bool cut_metadata_power();
  bool cut_rack_power();
  bool cut_all_power();

  // Disk faults.
  bool slow_down_disk();
  bool fail_disk_write();
  bool corrupt_disk();
  bool restore_old_disk();
  bool restore_old_disks_in_power_loss();
  bool restore_old_metadata_disk_in_partition();
  bool restore_old_storage_disks_in_partition();
  bool erase_disk();
  bool erase_metadata_disks_during_vacancy();
  bool restore_metadata_disks_from_vacancy();
  bool damage_sectors();
  bool damage_stripe();
  bool mount_blank_disks();
  bool mount_old_disks();
  bool mount_blank_metadata_disks();
  bool mount_old_metadata_disks();
  bool mount_old_metadata_majority();

  // Changes by an operator, which run during the other faults.
  bool move_metadata_replicas();
  bool rebalance_metadata();
  bool finalize_upgrade();
  bool start_metadata_change(Task<Status> change);
  Task<> record_metadata_change(Task<Status> change);

  // Calls `begin` now and `end` after `duration`, unless the budget forbids impairing `nodes`.
  bool impair_nodes(const NodeList& nodes, Duration duration, const Action& begin, Action end);
  // Like impair_nodes(), for a fault that controls a process. A process has one at a time.
  bool control_process(Node& node, Duration duration, const Action& begin, Action end);
  void deliver_after(InterceptedMessage message, Duration delay);
  bool cut_power(const NodeList& nodes);
  bool block_links(const NodeList& impaired, const SimulatedLinks::HostList& sources,
                   const SimulatedLinks::HostList& destinations, bool is_symmetric,
                   Duration duration);
  bool isolate_nodes(const NodeList& nodes, Duration duration);
  bool separate_nodes(const NodeList& nodes, const NodeList& peers, Duration duration);
  void block_reconciliation(const NodeList& nodes, Duration duration);
  bool terminate_gateway_process(Node& node, Duration downtime);
  bool pause_process(Node& node, Duration duration);
  // A lower bound for the format of every disk, and of every copy of one.
  FormatVersion get_initial_format_version() const;
  bool may_damage(Node& node, const CellLedger::CellList& cells) const;
  // Cuts the power of `node`, applies `damage` to its disk, and restarts it after `downtime`.
  bool damage_disk(Node& node, Duration downtime, const Action& damage);
  bool replace_disk(Node& node, const MonitoredDisk::Image& image, Duration downtime);
  void schedule_disk_rollback(Node& node, Duration delay, Duration downtime);
  bool damage_sector(Node& node, uint64_t offset);
  bool mount_old_metadata_copies(const NodeList& nodes);
  bool mount_metadata_substitutes(const ImageList& images, bool loses_majority = false);
  void return_metadata_disk(Node& node, const MonitoredDisk::Image& image, bool is_lost);
  bool mount_substitute(Node& node, const MonitoredDisk::Image& image);
  void schedule_disk_return(Node& node);
  void return_disk(Node& node);
  void record_damage(Node& node);
  void monitor_recovery(Node& node);
  Task<> wait_for_metadata_recovery(Node& node);

  Node& draw_node();
  Node& draw_node(NodeRole role);
  Node& draw_node_with_disk();
  NodeList draw_nodes(NodeRole role, size_t count);
  NodeList draw_metadata_majority();
  NodeList draw_rack(std::initializer_list<NodeRole> roles);
  Duration draw_duration();
  SimulatedLinks::HostList list_other_hosts(const NodeList& nodes);

  Cluster& cluster_;
  CellLedger& ledger_;
  FaultOptions options_;
  SeededRandom random_;
  FaultBudget budget_;
  std::multimap<Instant, Action> actions_;
  bool is_ending_ = false;
  std::vector<Action> pending_rollbacks_;
  std::set<std::string> controlled_processes_;
  std::set<std::string> damaged_structures_;  // The nodes with disk damage outside of chunks.
  std::set<std::pair<std::string, uint64_t>> damaged_pages_;
  std::map<std::string, MonitoredDisk::Image> unmounted_disks_;
  std::map<std::pair<std::string, std::string>, uint32_t> link_block_counts_;
  std::optional<MessageInterceptor> interceptor_;
  TaskScope recovery_monitors_;
  TaskScope metadata_changes_;
};

}  // namespace caldera::simulation
