#include "simulation/cluster.h"

#include "management/status.h"
#include "metadata/shard/shard_state_machine.h"
#include "nbd/wire.h"
#include "simulation/ledger_traffic.h"
#include "simulation/load_balancer.h"
#include "storage/storage_node.h"

namespace caldera::simulation {

MonitoredDisk::Image Node::swap_disk(MonitoredDisk::Image image) {
  const bool was_running = process.is_running();
  process.lose_power();
  MonitoredDisk::Image previous_image = monitored_disk->save_image();
  monitored_disk->restore_image(std::move(image));
  if (was_running) {
    process.restart();
  }
  return previous_image;
}

Cluster::Cluster(uint64_t seed, ClusterConfiguration configuration, SimulatorOptions options)
    : configuration_(std::move(configuration)), simulator_(seed, options) {
  ShardStateMachine::enable_invariant_checks();
  add_nodes(NodeRole::kMetadata,
            configuration_.metadata_node_count + configuration_.spare_metadata_node_count);
  add_nodes(NodeRole::kStorage, configuration_.storage_node_count);
  add_nodes(NodeRole::kGateway, configuration_.gateway_count);
  add_nodes(NodeRole::kWorker, configuration_.worker_count);
  for (const Node* node : get_nodes(NodeRole::kMetadata)) {
    metadata_addresses_.push_back(node->process.get_address());
  }
  metadata_addresses_.resize(configuration_.metadata_node_count);
  observers_.emplace_back(std::bind_front(&ProtocolMonitor::observe_request, &monitor_));
  if (configuration_.records_cells) {
    observers_.emplace_back(std::bind_front(record_in_ledger, std::ref(ledger_)));
  }
  for (Node& node : nodes_) {
    Network& network = networks_.emplace_back(node.process.get_runtime().network, observers_);
    node.process.start([this, &node, &network](Runtime runtime) {
      auto scope = std::make_unique<TaskScope>();
      scope->spawn(supervise_role(node, {network, runtime.random}));
      return scope;
    });
  }
  client_.start([this](Runtime runtime) {
    return std::make_unique<ClusterClient>(runtime, ClusterClientOptions{metadata_addresses_});
  });
  if (const GatewayGroupOptions& group = configuration_.gateway.group; !group.name.empty()) {
    std::vector<Address> members;
    for (const Node* node : get_nodes(NodeRole::kGateway)) {
      members.push_back(node->process.get_address(nbd::kDefaultPort));
    }
    client_.spawn(
        run_load_balancer(client_.get_runtime(), parse_address(group.address).value(), members));
  }
}

Cluster::~Cluster() {
  client_.crash();
  for (const Node& node : nodes_) {
    node.process.crash();
  }
}

Task<Status> Cluster::wait_until_ready() {
  std::vector<std::string> names;
  names.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    names.push_back(node.get_name());
  }
  return management::wait_until_ready(make_context(), std::move(names));
}

bool Cluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  simulator_.run_until([&] { return report_.get_violation() || predicate(); }, timeout);
  return predicate();
}

bool Cluster::has_metadata_substitute() {
  return std::ranges::any_of(get_nodes(NodeRole::kMetadata), &Node::has_substitute_disk);
}

void Cluster::accept_data_loss() {
  if (!std::exchange(configuration_.storage.accepts_data_loss, true)) {
    for (Node* node : get_nodes(NodeRole::kStorage)) {
      node->process.restart();
    }
  }
}

std::vector<Node*> Cluster::get_nodes(NodeRole role) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (node.role == role) {
      nodes.push_back(&node);
    }
  }
  return nodes;
}

Node& Cluster::get_node(std::string_view name) {
  return *std::ranges::find(nodes_, name, &Node::get_name);
}

void Cluster::add_nodes(NodeRole role, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    Process& process = simulator_.add_process(fmt::format("{}-{}", format_node_role(role), index));
    Node& node = nodes_.emplace_back(role, process);
    if (role == NodeRole::kStorage || role == NodeRole::kMetadata) {
      const auto choose_value = [&](const auto& overrides, auto value) {
        return role == NodeRole::kStorage && overrides.contains(index) ? overrides.at(index)
                                                                       : value;
      };
      const uint32_t host_index =
          role == NodeRole::kStorage ? index / configuration_.storage_nodes_per_host : index;
      node.host = fmt::format("{}-{}", format_node_role(role), host_index);
      node.rack = fmt::format("rack-{}", choose_value(configuration_.storage_rack_indexes,
                                                      host_index % configuration_.rack_count));
      SimulatedDiskOptions disk = configuration_.disk;
      disk.size = choose_value(configuration_.storage_disk_sizes, disk.size);
      node.disk = &process.add_disk(disk);
      node.monitored_disk = std::make_unique<MonitoredDisk>(*node.disk, simulator_);
    }
  }
}

Task<> Cluster::supervise_role(Node& node, Runtime runtime) {
  Status status = co_await run_role(node, runtime);
  // The operator erases a disk that has lost both superblocks or its manifest.
  if (node.role == NodeRole::kStorage && node.monitored_disk->has_multiple_bit_flips &&
      has_error(status, ErrorCode::kCorrupt)) {
    report_.increment_counter("node.erased_after_refusal");
    node.monitored_disk->restore_image(node.monitored_disk->make_blank_image());
    status = co_await run_role(node, runtime);
  }
  if (node.may_exit && (status || has_error(status, ErrorCode::kIo))) {
    report_.increment_counter(status ? "node.exit_on_request" : "node.exit_after_failed_write");
  } else {
    report_.record_violation("{} exited: {}", node.get_name(),
                             status ? "no error" : status.error().message);
  }
}

Task<Status> Cluster::run_role(Node& node, Runtime runtime) {
  if (node.role == NodeRole::kMetadata) {
    MetadataOptions options = configuration_.metadata;
    options.name = options.host = node.get_name();
    options.rack = node.rack;
    options.address = node.process.get_address();
    options.initial_members = metadata_addresses_;
    if (simulator_.get_time() > Instant()) {  // Only the first cluster stands for an older release.
      options.cluster.initial_format_version = kNewestFormatVersion;
    }
    return run_metadata_node(runtime, *node.monitored_disk, std::move(options),
                             node.termination = {});
  }
  const auto complete_options = [&](auto options) {
    options.name = node.get_name();
    options.metadata_addresses = metadata_addresses_;
    return options;
  };
  if (node.role == NodeRole::kStorage) {
    StorageOptions options = complete_options(configuration_.storage);
    options.host = node.host;
    options.rack = node.rack;
    options.listen_address = node.process.get_address();
    return run_storage_node(runtime, *node.monitored_disk, std::move(options));
  }
  return node.role == NodeRole::kGateway
             ? run_gateway(runtime, complete_options(configuration_.gateway),
                           configuration_.gateway_threads, node.termination_requested)
             : run_worker(runtime, complete_options(configuration_.worker));
}

}  // namespace caldera::simulation
