#pragma once

#include "cluster/disaster_recovery_fixture.h"
#include "management/metadata_groups.h"
#include "management/recovery/quorum_diagnosis.h"
#include "protocol/cluster_management_methods.h"

namespace caldera::management {

// Controls single metadata nodes, and adds nodes that `metadata_addresses` does not list.
class GrownClusterFixture : public DisasterRecoveryTest {
 protected:
  using Indexes = std::vector<size_t>;

  // Nodes 0 to 2 hold the cluster group and shard 1. Nodes 3 to 6 have no replicas.
  void start_small_cluster() {
    simulation::ClusterConfiguration configuration{.spare_metadata_node_count = 4};
    configuration.metadata.cluster.max_shard_imbalance = 1;
    configuration.metadata.cluster.initial_format_version = initial_format_version;
    GatewayFixture::start_cluster(configuration);
    execute(wait_until_groups_converged);
  }

  // Also puts shard 2 on nodes 3 to 5. Returns the URI of its volume "remote", whose block 0 is
  // 'r'.
  nbd::Uri start_cluster_with_remote_shard() {
    start_small_cluster();
    add_shard(2, {3, 4, 5});
    create_volume("remote");
    nbd::Uri uri = attach_volume("remote");
    EXPECT_TRUE(write_block(connect(uri), 0, 'r'));
    run_for(1s);
    return uri;
  }

  // A higher `layout_version` moves an existing shard.
  void add_shard(uint32_t id, const Indexes& indexes, uint64_t layout_version = 1) {
    proto::SetGroupLayoutsRequest request;
    proto::GroupLayout& layout = *request.add_groups();
    layout.set_id(id);
    layout.set_layout_version(layout_version);
    for (const std::string& address : format_addresses(indexes)) {
      layout.add_replica_addresses(address);
    }
    ASSERT_TRUE(run(cluster->make_context().cluster.get_cluster_group().call(
        methods::kSetGroupLayouts, request)));
    execute(wait_until_groups_converged);
  }

  Address get_address(size_t index) {
    return get_process(NodeRole::kMetadata, index).get_address();
  }

  std::vector<std::string> format_addresses(const Indexes& indexes) {
    std::vector<std::string> addresses;
    for (const size_t index : indexes) {
      addresses.push_back(format_address(get_address(index)));
    }
    return addresses;
  }

  void apply_to_nodes(const Indexes& indexes, void (Process::*action)()) {
    for (const size_t index : indexes) {
      (get_process(NodeRole::kMetadata, index).*action)();
    }
  }

  void replace_metadata_disks(const Indexes& indexes, const Images& images) {
    for (const size_t index : indexes) {
      replace_metadata_disk(index, images);
    }
  }

  // Restarts the node `index` with another `address` and other `metadata_addresses`.
  void reconfigure_node(size_t index, const Address& address, std::vector<Address> members) {
    simulation::Node& node = cluster->get_node(NodeRole::kMetadata, index);
    MetadataOptions options = cluster->get_configuration().metadata;
    options.name = options.host = node.get_name();
    options.rack = node.rack;
    options.address = address;
    options.initial_members = std::move(members);
    options.initial_shard_count = 4;
    node.process.crash();
    node.process.start([&node, options](Runtime runtime) {
      auto scope = std::make_unique<TaskScope>();
      scope->spawn(expect_no_exit(runtime, *node.monitored_disk, options));
      return scope;
    });
  }

  // As a new command does, the client forgets the cluster view. Its NBD connections end.
  void restart_client() { cluster->get_client().restart(); }

  FormatVersion initial_format_version = kNewestFormatVersion;  // Of start_small_cluster().

 private:
  static Task<> expect_no_exit(Runtime runtime, Disk& disk, MetadataOptions options) {
    // `runtime.network` would keep its revocations across a restart.
    simulation::MonitoredNetwork network(runtime.network, {});
    const Status status = co_await run_metadata_node({network, runtime.random}, disk, options);
    ADD_FAILURE() << (status ? "a metadata node exited" : status.error().message);
  }
};

}  // namespace caldera::management
