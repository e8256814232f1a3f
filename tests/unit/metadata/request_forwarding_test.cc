// Forwarded requests between real metadata nodes, with the caller's role taken from TLS.
#include <gtest/gtest.h>

#include "metadata/metadata_server.h"
#include "protocol/cluster_management_methods.h"
#include "protocol/cluster_methods.h"
#include "protocol/forwarding_methods.h"
#include "protocol/volume_methods.h"
#include "raft/methods.h"
#include "rpc/client.h"
#include "rpc/tls_network.h"
#include "support/simulator.h"

namespace caldera {
namespace {

class ForwardedRoleTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"metadata-0", "metadata-1", "metadata-2"}) {
      nodes.push_back(&simulator.add_process(name));
      addresses.push_back(nodes.back()->get_address());
    }
    for (Process* node : nodes) {
      node->spawn(run_node(*node, node->add_disk()));
    }
    simulator.run_for(10s);
  }

  std::unique_ptr<rpc::TlsNetwork> create_network(Process& process, Role role) {
    return rpc::TlsNetwork::create(
               process.get_runtime().network,
               rpc::issue_credentials(authority, process.get_name(), role).value())
        .value();
  }

  Task<> run_node(Process& node, Disk& disk) {
    const auto network = create_network(node, Role::kMetadata);
    MetadataOptions options{.name = node.get_name(),
                            .host = node.get_name(),
                            .address = node.get_address(),
                            .initial_members = addresses};
    const Status status =
        co_await run_metadata_node({*network, node.get_runtime().random}, disk, options);
    ADD_FAILURE() << status.error().message;
  }

  // Sends the request to every node, and returns how many forwarded and how many denied it.
  Task<std::pair<int, int>> count_outcomes(Role role, ShardId group, uint32_t method_id) {
    const auto network = create_network(caller, role);
    rpc::Client client({*network, caller.get_runtime().random});
    proto::ForwardRequest request;
    request.set_shard(group.value);
    request.set_method_id(method_id);
    request.set_timeout_ms(1000);
    if (method_id == methods::kGetMembership.id) {
      proto::GetMembershipRequest body;
      body.set_allows_unconfirmed_history(true);  // The cluster has no storage nodes.
      request.set_request(body.SerializeAsString());
    }
    for (const Address& address : addresses) {
      request.add_silent_replicas(format_address(address));
    }
    std::pair<int, int> counts;
    for (const Address& address : addresses) {
      const auto response = co_await client.call(address, methods::kForwardRequest, request);
      counts.first += response ? 1 : 0;
      counts.second += has_error(response, ErrorCode::kPermissionDenied) ? 1 : 0;
    }
    co_return counts;
  }

  rpc::Credentials authority = rpc::generate_authority().value();
  std::vector<Address> addresses;
  std::vector<Process*> nodes;
  Simulator simulator{1};
  Process& caller = simulator.add_process("caller");
};

TEST_F(ForwardedRoleTest, FollowersForwardOnlyWhatTheCallerMayCall) {
  const std::pair forwarded{2, 0};
  const std::pair denied{0, 3};
  const auto send_request = [&](Role role, uint32_t group, uint32_t method_id) {
    return caller.run(count_outcomes(role, ShardId(group), method_id));
  };
  EXPECT_EQ(send_request(Role::kAdmin, 0, methods::kGetMembership.id), forwarded);
  EXPECT_EQ(send_request(Role::kAdmin, 0, raft::kGetHostReport.id), denied);
  for (const Role role : {Role::kGateway, Role::kWorker, Role::kStorage}) {
    EXPECT_EQ(send_request(role, 0, methods::kGetClusterView.id), forwarded);
    EXPECT_EQ(send_request(role, 0, methods::kGetMembership.id), denied);
    EXPECT_EQ(send_request(role, 1, methods::kDeleteVolumes.id), denied);
  }
}

}  // namespace
}  // namespace caldera
