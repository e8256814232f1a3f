#include "unit/management/cluster_fixture.h"

#include "management/membership.h"
#include "management/requests.h"
#include "management/status.h"
#include "metadata/metadata_server.h"
#include "protocol/activity_methods.h"
#include "protocol/cluster_methods.h"
#include "protocol/reachability_methods.h"
#include "rpc/server.h"
#include "storage/storage_node.h"

namespace caldera::management {
namespace {

Task<> expect_no_exit(Task<Status> node) { EXPECT_THAT(co_await node, is_success()); }

// Runs `make_task(runtime)` as the role of `process`.
template <typename Function>
void start_role(Process& process, Function make_task) {
  process.start([make_task](Runtime runtime) {
    auto scope = std::make_unique<TaskScope>();
    scope->spawn(expect_no_exit(make_task(runtime)));
    return scope;
  });
}

Task<Result<proto::VolumeActivity>> report_no_activity(
    proto::GetVolumeActivityRequest /*request*/) {
  co_return proto::VolumeActivity();
}

Task<Status> send_gateway_heartbeats(Runtime runtime, std::vector<Address> members,
                                     std::string name, Address rpc_address) {
  rpc::Server server(runtime);
  server.handle(methods::kGetVolumeActivity, report_no_activity);
  CO_RETURN_IF_ERROR(server.listen(rpc_address));
  rpc::Client rpc(runtime);
  GroupClient cluster_group(rpc, std::move(members));
  proto::ServiceHeartbeatRequest request;
  request.set_name(name);
  request.set_nbd_address(name + ":10809");
  request.set_rpc_address(fmt::format("{}:{}", rpc_address.host, rpc_address.port));
  request.add_unreachable_nodes(kCompleteLinkReportMarker);
  *request.mutable_version() = get_node_version();
  while (true) {
    CO_RETURN_IF_ERROR(co_await cluster_group.call(methods::kServiceHeartbeat, request));
    co_await sleep_for(1s);
  }
}

}  // namespace

std::vector<std::string> make_names(std::string_view prefix, int count) {
  std::vector<std::string> names(count);
  for (int index = 0; index < count; ++index) {
    names[index] = fmt::format("{}{}", prefix, index);
  }
  return names;
}

Process& ClusterFixture::add_process(const std::string& name) {
  Process& process = simulator.add_process(name);
  processes_[name] = &process;
  disks_[name] = &process.add_disk({.size = 256 * kMiB});
  return process;
}

void ClusterFixture::start_metadata_node(const std::string& name, const std::string& host,
                                         const std::string& rack) {
  Process& process = processes_.contains(name) ? get_process(name) : add_process(name);
  const MetadataOptions options{.name = name,
                                .host = host,
                                .rack = rack,
                                .address = process.get_address(),
                                .initial_members = metadata_addresses_,
                                .initial_shard_count = kShardCount,
                                .raft = {.store = {.checkpoint_interval_bytes = 256 * kKiB}},
                                .cluster = {.initial_format_version = initial_format_version,
                                            .requires_witnesses = false,
                                            .node_timeout = node_timeout,
                                            .max_shard_imbalance = max_shard_imbalance_},
                                .shard = {.requires_witnesses = false, .page_size = 500}};
  start_role(process, [this, options](Runtime runtime) {
    return run_metadata_node(runtime, get_disk(options.name), options,
                             terminations_[options.name] = {});
  });
}

void ClusterFixture::terminate_metadata_node(const std::string& name) {
  get_process(name).execute([&] { terminations_.at(name).set_value({}); });
}

void ClusterFixture::start_cluster(int storage_node_count, uint32_t max_shard_imbalance) {
  std::vector<Address>& members = metadata_addresses_;
  for (const std::string& name : make_names("metadata-", kMetadataNodeCount)) {
    members.push_back(add_process(name).get_address());
  }
  max_shard_imbalance_ = max_shard_imbalance;
  for (const Address& address : members) {
    start_metadata_node(address.host);
  }
  for (const std::string& name : make_names("storage-", storage_node_count)) {
    Process& process = add_process(name);
    const StorageOptions options{.name = name,
                                 .host = name,
                                 .listen_address = process.get_address(),
                                 .metadata_addresses = members};
    start_role(process, [this, options](Runtime runtime) {
      return run_storage_node(runtime, get_disk(options.name), options);
    });
  }
  for (const std::string& name : make_names("gateway-", kGatewayCount)) {
    Process& process = add_process(name);
    start_role(process, [members, name, rpc_address = process.get_address()](Runtime runtime) {
      return send_gateway_heartbeats(runtime, members, name, rpc_address);
    });
  }
  client_process_.start([members](Runtime runtime) {
    return std::make_unique<ClusterClient>(runtime, ClusterClientOptions{members});
  });
  wait_until_nodes_up();
}

void ClusterFixture::wait_until_nodes_up() {
  std::vector<std::string> names;
  names.reserve(processes_.size());
  for (const auto& [name, process] : processes_) {
    names.push_back(name);
  }
  ASSERT_THAT(run(wait_until_ready, names), is_success());
}

Process& ClusterFixture::find_leader(ShardId shard) {
  return get_process(parse_address(run(load_group_health, shard).value().leader_address())->host);
}

Context ClusterFixture::make_context(Duration timeout) {
  return {get_client(), client_process_.get_clock().get_time() + timeout};
}

proto::ShardStatistics ClusterFixture::get_statistics(ShardId shard) {
  return client_process_.run(call_shard(make_context(), shard, methods::kGetShardStatistics, {}))
      .value();
}

}  // namespace caldera::management
