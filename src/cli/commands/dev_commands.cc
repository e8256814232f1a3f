#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/config/node_config.h"
#include "cli/dev/cluster_startup.h"
#include "cli/dev/node_control.h"
#include "cli/size.h"
#include "os/files.h"
#include "relay/relay_control.h"
#include "rpc/builtin_methods.h"
#include "runtime/semaphore.h"

namespace caldera::cli {
namespace {

// It includes the time to fill new disk files with zeros.
constexpr Duration kClusterStartTimeout = 10min;
constexpr Duration kNodeStartTimeout = 30s;

// The TLS handshakes with 1,000 nodes at once would outlast their timeouts.
constexpr size_t kMaxConcurrentCallCount = 64;

struct Arguments {
  std::string directory;
  std::string node_name;
  LocalClusterOptions cluster;
};

// The counters of a node, or nullopt if it did not answer.
using NodeCounters = std::optional<std::map<std::string, uint64_t>>;

Result<std::filesystem::path> resolve_directory(const Arguments& arguments) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::absolute(arguments.directory, error);
  if (!error) {
    path = std::filesystem::weakly_canonical(path, error);
  }
  if (error) {
    return make_system_error(error.value(), "--dir " + arguments.directory);
  }
  return path;
}

Result<LocalCluster> load_cluster(const Arguments& arguments) {
  ASSIGN_OR_RETURN(const std::filesystem::path directory, resolve_directory(arguments));
  return LocalCluster::load(directory);
}

Json make_node_json(const LocalNode& node) {
  return {{"name", node.name},
          {"role", management::format_node_role(node.role)},
          {"pid", management::to_json_or_null(find_node_pid(node))},
          {"host", node.host},
          {"rack", node.rack},
          {"data_dir", node.data_dir.string()},
          {"log_file", node.log_path.string()}};
}

TableRow make_node_row(const LocalNode& node) {
  const std::optional<pid_t> pid = find_node_pid(node);
  return {node.name, pid ? std::to_string(*pid) : "not running", node.host, node.rack};
}

Json make_cluster_json(const LocalCluster& cluster) {
  return {{"api_url", cluster.get_api_url()},
          {"client_config", cluster.get_client_config_path().string()},
          {"nodes", make_json_array(cluster.get_nodes(), make_node_json)}};
}

Status check_minimum_size(std::string_view option, uint64_t size, uint64_t minimum) {
  if (size < minimum) {
    return make_error(ErrorCode::kInvalidArgument, "{}: invalid size {}: expected at least {}",
                      option, format_size(size), format_size(minimum));
  }
  return {};
}

std::vector<relay::Relay> list_cluster_relays(const LocalCluster& cluster) {
  std::vector<relay::Relay> relays = relay::Relay::list_all();
  std::erase_if(relays, [&](const relay::Relay& relay) {
    const Result<Address> address = relay.load_gateway_address();
    return !address ||
           std::ranges::count(cluster.get_nodes(), address->host, &LocalNode::host) == 0;
  });
  return relays;
}

Status run_up(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(check_minimum_size("--disk-size", arguments.cluster.disk_size, kMinDiskSize));
  if (const uint64_t size = arguments.cluster.write_buffer_size; size != 0) {
    RETURN_IF_ERROR(check_minimum_size("--write-buffer", size, kMinWriteBufferSize));
  }
  ASSIGN_OR_RETURN(const std::filesystem::path directory, resolve_directory(arguments));
  ASSIGN_OR_RETURN(
      const LocalCluster cluster,
      bring_up_cluster(directory, arguments.cluster, options.get_timeout(kClusterStartTimeout)));
  if (const std::vector<relay::Relay> relays = list_cluster_relays(cluster); !relays.empty()) {
    ASSIGN_OR_RETURN(const FileDescriptor lock, relay::lock_relay_directory());
    RETURN_IF_ERROR(start_relays(relays));
  }
  if (options.prints_json) {
    print_json(make_cluster_json(cluster));
  } else {
    print_line(fmt::format("The cluster is up. Set CALDERA_CONFIG or --config to {}",
                           cluster.get_client_config_path().string()));
  }
  return {};
}

Status run_status(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_cluster(arguments));
  if (options.prints_json) {
    print_json(make_cluster_json(cluster));
  } else {
    print_list(options, cluster.get_nodes(), {"NAME", "PID", "HOST", "RACK"}, make_node_row,
               make_node_json);
  }
  return {};
}

Status run_start(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_cluster(arguments));
  ASSIGN_OR_RETURN(const LocalNode node, cluster.find_node(arguments.node_name));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(cluster.get_directory()));
  RETURN_IF_ERROR(check_free_space(cluster, {&node, 1}));
  ASSIGN_OR_RETURN(const std::vector<StartedNode> started,
                   start_nodes({&node, 1}, options.get_timeout(kNodeStartTimeout)));
  if (options.prints_json) {
    print_json(make_node_json(node));
  } else {
    print_line(started.empty() ? node.name + " is already running" : "Started " + node.name);
  }
  return {};
}

Status run_down(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_cluster(arguments));
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(cluster.get_directory()));
  ASSIGN_OR_RETURN(const size_t stopped_count, stop_nodes(cluster));
  for (const relay::Relay& relay : list_cluster_relays(cluster)) {
    std::ignore = stop_relay(relay, /*is_forced=*/false);  // One with a guest waits for `dev up`.
  }
  if (options.prints_json) {
    print_json(make_cluster_json(cluster));
  } else {
    print_line(fmt::format("Stopped {} nodes. Their data remains in {}", stopped_count,
                           cluster.get_directory().string()));
  }
  return {};
}

Task<NodeCounters> fetch_node_counters(rpc::Client& client, Address address, Semaphore& slots,
                                       Duration timeout) {
  const Semaphore::Permit slot = co_await slots.acquire();
  const auto response = co_await client.call(address, rpc::kGetCounters, {}, {}, {timeout});
  NodeCounters counters;
  if (response) {
    counters.emplace();
    for (const auto& counter : response->body.counters()) {
      counters->emplace(counter.name(), counter.value());
    }
  }
  co_return counters;
}

Task<Result<std::vector<NodeCounters>>> fetch_counters(management::Context context,
                                                       std::span<const LocalNode> nodes) {
  Semaphore slots(kMaxConcurrentCallCount);
  const Duration timeout = context.deadline - get_time();
  std::vector<Task<NodeCounters>> calls;
  for (const LocalNode& node : nodes) {
    calls.push_back(
        fetch_node_counters(context.cluster.get_rpc(), node.get_rpc_address(), slots, timeout));
  }
  co_return co_await wait_for_all(std::move(calls));
}

Status run_counters(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, load_cluster(arguments));
  const std::vector<LocalNode>& nodes = cluster.get_nodes();
  ASSIGN_OR_RETURN(
      const std::vector<NodeCounters> counters,
      run_operation_for(options.get_timeout(5s), {.config_path = cluster.get_client_config_path()},
                        fetch_counters, nodes));
  if (options.prints_json) {
    Json document = make_cluster_json(cluster);
    for (size_t index = 0; index < nodes.size(); ++index) {
      document["nodes"][index]["counters"] = management::to_json_or_null(counters[index]);
    }
    print_json(document);
    return {};
  }
  std::vector<TableRow> rows = {{"NODE", "COUNTER", "VALUE"}};
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!counters[index]) {
      rows.push_back({nodes[index].name, "(no answer)"});
      continue;
    }
    for (const auto& [name, value] : *counters[index]) {
      rows.push_back({nodes[index].name, name, std::to_string(value)});
    }
  }
  print_table(rows);
  return {};
}

}  // namespace

void add_dev_commands(Command& program) {
  Command group = program.add_group("dev", "Run a whole cluster on this machine");
  Arguments& arguments = group.make_arguments<Arguments>();
  LocalClusterOptions& cluster = arguments.cluster;
  const auto add_command = [&](const char* name, const char* description, auto action) {
    return group.add_command(name, description, action, arguments)
        .add_text("--dir", arguments.directory, "The directory of the cluster");
  };

  add_command("up", "Create a cluster, or start its nodes that are not running", run_up)
      .add_count("--storage-nodes", cluster.storage_node_count, "Writes need at least 11", 1,
                 kMaxLocalStorageNodeCount)
      .add_count("--racks", cluster.rack_count, "Racks (default: one for each node)", 1,
                 kMaxLocalStorageNodeCount)
      .add_count("--metadata-nodes", cluster.metadata_node_count, "7 tolerate 3 failures", 1,
                 kMaxLocalMetadataNodeCount)
      .add_count("--shards", cluster.shard_count, "Metadata shards", 1, kMaxShardCount)
      .add_count("--gateways", cluster.gateway_count, "NBD gateways", 0, kHostsPerRow)
      .add_count("--gateway-threads", cluster.gateway_thread_count,
                 "Threads of each gateway (default: by core count)", 1, kMaxGatewayThreadCount)
      .add_count("--workers", cluster.worker_count, "Compaction and repair workers", 0,
                 kHostsPerRow)
      .add_size("--disk-size", cluster.disk_size, "The capacity of each storage node")
      .add_size("--write-buffer", cluster.write_buffer_size,
                fmt::format("The write buffer of each gateway (default: {})",
                            format_size(GatewayOptions().write_buffer_size)));
  add_command("status", "List the nodes and their processes", run_status);
  add_command("start", "Start one node, if it is not running", run_start)
      .add_text("NODE", arguments.node_name, "The node, such as storage-3");
  add_command("down", "Stop all nodes, and keep their data", run_down);
  add_command("counters", "Print the counters of every node", run_counters);
}

}  // namespace caldera::cli
