#include "base/counters.h"
#include "management/attachments.h"
#include "management/volumes.h"
#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

// The simulated threads report random loads, so three busy volumes keep migrating between them.
class ThreadMigrationTest : public GatewayFixture {
 protected:
  void SetUp() override {
    start_cluster(configuration);
    ASSERT_TRUE(
        run(management::create_volumes(cluster->make_context(), {"second", "third"}, kMiB)));
    uris = {volume_uri, attach_volume("second"), attach_volume("third")};
  }

  std::vector<nbd::Client*> connect_clients() {
    std::vector<nbd::Client*> clients;
    for (const nbd::Uri& uri : uris) {
      EXPECT_TRUE(write_block(*clients.emplace_back(&connect(uri)), 0, 'a'));
    }
    return clients;
  }

  void write_through_migrations(const std::vector<nbd::Client*>& clients) {
    const uint64_t final_count = read_counters()["volume_migrations"] + 20;
    for (int round = 0; read_counters()["volume_migrations"] < final_count; ++round) {
      ASSERT_LT(round, 20'000);
      const auto value = static_cast<char>(round);
      for (nbd::Client* client : clients) {
        ASSERT_TRUE(write_block(*client, 1, value));
        run_for(5ms);
        ASSERT_EQ(read_block(*client, 1), make_block(value));
      }
    }
  }

  simulation::ClusterConfiguration configuration{.gateway = {.destage = {.idle_delay = 1h}},
                                                 .gateway_threads = {.count = 3}};
  std::vector<nbd::Uri> uris;
};

TEST_F(ThreadMigrationTest, ConnectionsAndBufferedBlocksSurvive) {
  const std::vector<nbd::Client*> clients = connect_clients();
  write_through_migrations(clients);
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.pause();
  }
  for (nbd::Client* client : clients) {
    EXPECT_EQ(read_block(*client, 0), make_block('a'));
  }
}

TEST_F(ThreadMigrationTest, ADisplacedConnectionStaysDisplaced) {
  const std::vector<nbd::Client*> older_clients = connect_clients();
  write_through_migrations(connect_clients());
  for (nbd::Client* client : older_clients) {
    EXPECT_TRUE(has_error(write_block(*client, 0, 'b'), ErrorCode::kPermissionDenied));
    EXPECT_EQ(read_block(*client, 0), make_block('a'));
  }
}

class GroupThreadMigrationTest : public ThreadMigrationTest {
 protected:
  GroupThreadMigrationTest() {
    configuration.gateway.group = {"group", "client:10809"};
    configuration.disk.max_latency = 20ms;  // Lengthens the time between two leases.
  }
};

// A member that forwards a connection tries to open its attachment every second.
TEST_F(GroupThreadMigrationTest, AForwardingMemberDoesNotTakeOverAMigratingVolume) {
  const auto attachments =
      run(management::attach_volumes(cluster->make_context(), {kVolume, "second", "third"},
                                     {.gateway = "group", .is_forced = true}));
  std::vector<nbd::Client*> clients;
  for (const size_t member_index : {0, 1}) {
    uris.clear();
    for (const auto& attachment : attachments.value()) {
      uris.push_back({get_process(NodeRole::kGateway, member_index).get_address(nbd::kDefaultPort),
                      nbd::parse_uri(attachment.uri).value().export_name});
    }
    clients = connect_clients();
  }
  for (int count = 0; count < 10; ++count) {
    ASSERT_NO_FATAL_FAILURE(write_through_migrations(clients));
  }
}

}  // namespace
}  // namespace caldera
