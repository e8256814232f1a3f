#pragma once

#include <deque>
#include <string>
#include <vector>

#include "management/context.h"
#include "management/nodes.h"
#include "management/recovery/replica_survey.h"
#include "metadata/metadata_server.h"
#include "simulation/cell_ledger.h"
#include "simulation/gateway_threads.h"
#include "simulation/monitored_disk.h"
#include "simulation/monitored_network.h"
#include "simulation/protocol_monitor.h"
#include "simulation/report.h"
#include "storage/options.h"
#include "support/simulator.h"
#include "worker/worker.h"

namespace caldera::simulation {

using management::NodeRole;

struct ClusterConfiguration {
  uint32_t storage_node_count = 14;
  uint32_t rack_count = 14;
  uint32_t storage_nodes_per_host = 1;  // They share a failure domain, but no simulated host.
  uint32_t metadata_node_count = 3;
  uint32_t spare_metadata_node_count = 0;  // These start without replicas.
  uint32_t gateway_count = 2;
  uint32_t worker_count = 1;
  SimulatedDiskOptions disk;
  // By the index of a storage node: a disk size other than `disk.size`, and a rack index other than
  // the node's index modulo `rack_count`.
  std::map<uint32_t, uint64_t> storage_disk_sizes;
  std::map<uint32_t, uint32_t> storage_rack_indexes;
  bool records_cells = false;  // Otherwise the CellLedger stays empty.

  // The Cluster sets the names and the addresses. The address of a gateway group must be on the
  // client's host, where a load balancer then listens.
  StorageOptions storage;
  MetadataOptions metadata{.initial_shard_count = 1};
  GatewayOptions gateway;
  GatewayThreads gateway_threads;
  WorkerOptions worker;
};

struct Node {
  const std::string& get_name() const { return process.get_name(); }

  // Cuts the power, and returns the disk's content after replacing it with `image`. Restarts the
  // process if it was running.
  MonitoredDisk::Image swap_disk(MonitoredDisk::Image image);

  NodeRole role;
  Process& process;
  std::string host;
  std::string rack;
  SimulatedDisk* disk = nullptr;    // Null for gateways and workers.
  bool may_exit = false;            // Otherwise an exit of the role is a violation.
  WaitQueue termination_requested;  // A gateway then releases its volumes and exits.
  Future<Status> termination;       // A metadata node then hands over its groups and exits.
  std::unique_ptr<MonitoredDisk> monitored_disk;  // The role's view of `disk`.
  bool has_substitute_disk = false;               // It restarts when its own disk returns.
  uint32_t disk_return_count = 0;
  bool was_disk_damaged = false;  // Never reset: damage to a metadata disk can stay latent.
  bool was_metadata_disk_substituted = false;  // Since the cluster last had full redundancy.
};

using NodeList = std::vector<Node*>;

struct ForcedQuorum {
  management::ReplicaSurvey survey;  // Of all metadata nodes, before the command.
  bool is_finished = false;
};

// The production code of every role, with one simulated host for each node and one for all clients.
// Nodes are named ROLE-INDEX.
class Cluster {
 public:
  static constexpr std::string_view kClientHost = "client";

  // Starts all nodes.
  Cluster(uint64_t seed, ClusterConfiguration configuration, SimulatorOptions options = {});
  ~Cluster();

  // Returns once every node is up.
  Task<Status> wait_until_ready();

  // Runs the simulation until `predicate` holds, a violation is recorded, or `timeout` passes.
  // Returns whether `predicate` holds.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);

  // Restarts the storage nodes with `accepts_data_loss`, so that no read waits for a replaced disk.
  void accept_data_loss();

  bool has_metadata_substitute();

  // Returns a Context without a deadline, for Tasks of the client process.
  management::Context make_context() { return {client_.get_role<ClusterClient>(), Instant::max()}; }

  Simulator& get_simulator() { return simulator_; }
  Report& get_report() { return report_; }
  ProtocolMonitor& get_monitor() { return monitor_; }
  CellLedger& get_ledger() { return ledger_; }
  std::deque<ForcedQuorum>& get_forced_quorums() { return forced_quorums_; }
  Process& get_client() { return client_; }
  const ClusterConfiguration& get_configuration() const { return configuration_; }
  std::deque<Node>& get_nodes() { return nodes_; }
  std::vector<Node*> get_nodes(NodeRole role);
  Node& get_node(NodeRole role, size_t index) { return *get_nodes(role).at(index); }
  Node& get_node(std::string_view name);

 private:
  void add_nodes(NodeRole role, uint32_t count);
  Task<> supervise_role(Node& node, Runtime runtime);
  Task<Status> run_role(Node& node, Runtime runtime);

  ClusterConfiguration configuration_;
  Simulator simulator_;
  Report report_{simulator_};
  Process& client_ = simulator_.add_process(std::string(kClientHost));
  ProtocolMonitor monitor_{report_, simulator_};
  CellLedger ledger_{simulator_};
  std::vector<RequestObserver> observers_;
  std::deque<MonitoredNetwork> networks_;
  std::deque<Node> nodes_;
  std::vector<Address> metadata_addresses_;
  std::deque<ForcedQuorum> forced_quorums_;
};

}  // namespace caldera::simulation
