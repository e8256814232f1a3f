// A client's first write reaches the gateway after the writes of another client.

#include "management/attachments.h"
#include "nbd/relay.h"
#include "runtime/acceptor.h"
#include "simulation/nbd_requests.h"
#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

Task<> serve_guest(nbd::Relay& relay, std::unique_ptr<Stream> stream) {
  std::ignore = co_await relay.serve_client(*stream);
}

Task<> run_relay(Process& host, nbd::Uri uri) {
  Network& network = host.get_runtime().network;
  const auto listener = network.listen(host.get_address()).value();
  nbd::Relay relay(network, [&](const std::string&) { return nbd::RelayTarget{uri}; });
  TaskScope guests;
  co_await accept_connections(*listener, guests, std::bind_front(serve_guest, std::ref(relay)));
}

// `source` has written, and `destination` has connected, as in a live migration.
class DelayedWriteFixture : public FaultFixture {
 protected:
  void start_migration(bool uses_relay, bool is_forwarded, bool shares_uri) {
    simulation::ClusterConfiguration configuration;
    if (is_forwarded) {
      configuration.gateway.group = {"group", "client:10809"};
    }
    start_cluster(configuration);
    gateway_name = is_forwarded ? "group" : get_process(NodeRole::kGateway).get_name();
    nbd::Uri uri = attach_client(/*is_forced=*/true);
    source_uri = uri;
    source = &connect(uri);
    ASSERT_TRUE(write_block(*source, 0, 'a'));

    uri = shares_uri ? uri : attach_client();
    uri.address =
        get_process(NodeRole::kGateway, is_forwarded ? 1 : 0).get_address(nbd::kDefaultPort);
    destination_uri = uri;
    host = &cluster->get_simulator().add_process("hypervisor");
    last_hop = is_forwarded ? uri.address.host : host->get_name();
    if (uses_relay) {
      host->spawn(run_relay(*host, std::exchange(uri, {host->get_address()})));
    }
    destination =
        host->create<std::unique_ptr<nbd::Client>>(
                host->run(simulation::connect_with_retries(host->get_runtime().network, uri))
                    .value())
            .get();
    run_for(10s);
    ASSERT_TRUE(write_block(*source, 0, 'b'));
  }

  nbd::Uri attach_client(bool is_forced = false) {
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume}, {.gateway = gateway_name, .is_forced = is_forced}));
    return {get_process(NodeRole::kGateway).get_address(nbd::kDefaultPort),
            nbd::parse_uri(attachments.value().front().uri).value().export_name};
  }

  void start_destination_write() {
    reply.reset();
    host->spawn(store_result(destination->call(nbd::Command::kWrite, 0, kBlockSize,
                                               Buffer::copy_from(to_bytes(make_block('D')))),
                             reply));
  }

  void start_delayed_write() {
    get_links().block_link(last_hop, get_process(NodeRole::kGateway).get_name());
    start_destination_write();
    run_for(3s);
  }

  void expect_to_remain_writer(nbd::Client& client) {
    ASSERT_TRUE(write_block(client, 0, 'c'));
    get_links().heal();
    run_for(2min);
    EXPECT_EQ(read_block(client, 0).front(), 'c');
    EXPECT_TRUE(write_block(client, 0, 'd'));
  }

  std::string gateway_name;
  std::string last_hop;  // The host from which the holder receives the destination's requests.
  Process* host = nullptr;
  nbd::Uri source_uri;
  nbd::Uri destination_uri;
  nbd::Client* source = nullptr;
  nbd::Client* destination = nullptr;
  Reply reply;
};

class DelayedWriteTest : public DelayedWriteFixture,
                         public testing::WithParamInterface<std::tuple<bool, bool, bool>> {
 protected:
  void SetUp() override {
    const auto [uses_relay, is_forwarded, shares_uri] = GetParam();
    start_migration(uses_relay, is_forwarded, shares_uri);
  }
};

TEST_P(DelayedWriteTest, DeadDestinationDoesNotDisplaceAResumedSource) {
  start_delayed_write();
  host->lose_power();
  expect_to_remain_writer(*source);
}

INSTANTIATE_TEST_SUITE_P(Paths, DelayedWriteTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_F(DelayedWriteFixture, RelayDoesNotResendOverTheWritesOfAResumedSource) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/false, /*shares_uri=*/false);
  start_delayed_write();
  expect_to_remain_writer(*source);
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
  start_destination_write();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
}

TEST_F(DelayedWriteFixture, DelayedWriteCompletesAMigrationIfTheSourceStaysStopped) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_delayed_write();
  run_for(1min);
  get_links().heal();
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(has_error(write_block(*source, 0, 'c'), ErrorCode::kPermissionDenied));
}

TEST_F(DelayedWriteFixture, DirectDestinationKeepsItsConnection) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/false, /*shares_uri=*/false);
  start_destination_write();
  EXPECT_TRUE(host->run(destination->call(nbd::Command::kRead, kBlockSize, kBlockSize)));
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_block(*source, 0).front(), 'D');
}

TEST_F(DelayedWriteFixture, RelayReportsEioForAnAppliedWriteWhoseRetryIsRefused) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/false, /*shares_uri=*/false);
  start_destination_write();
  ASSERT_TRUE(wait_for_reply(reply));
  get_links().block_link(gateway_name, host->get_name());
  start_destination_write();
  run_for(20s);
  ASSERT_TRUE(write_block(connect(attach_client()), 1, 'c'));
  get_links().heal();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kIo));
}

TEST_F(DelayedWriteFixture, RelayDisplacesABusyWriter) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_destination_write();
  for (int write_count = 0; write_block(*source, 0, 'c'); ++write_count) {
    ASSERT_LT(write_count, 1000);
  }
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_block(*source, 0).front(), 'D');
}

// The clocks run at one rate, so that a claim's age is accurate.
class RelayClaimTest : public DelayedWriteFixture {
 protected:
  void SetUp() override {
    simulator_options.max_clock_drift = 0;
    start_migration(/*uses_relay=*/true, /*is_forwarded=*/false, /*shares_uri=*/false);
  }

  void restart_nodes(NodeRole role) {
    for (simulation::Node* node : cluster->get_nodes(role)) {
      node->process.crash();
      node->process.restart();
    }
  }

  // Ends the partition, and returns the first byte of block 0 once the destination has its reply.
  char finish_delayed_write() {
    get_links().heal();
    const bool is_accepted = wait_for_reply(reply).has_value();
    const char value = read_block(connect(attach_client()), 0).front();
    EXPECT_EQ(is_accepted, value == 'D');
    return value;
  }
};

TEST_F(RelayClaimTest, WriteAtTheStartOfALongPartitionRefusesTheClaim) {
  get_links().block_link(last_hop, gateway_name);
  start_destination_write();
  run_for(10ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  run_for(10min);
  EXPECT_EQ(finish_delayed_write(), 'c');
}

TEST_F(RelayClaimTest, WriteDuringAShortPartitionRefusesTheClaim) {
  get_links().block_link(last_hop, gateway_name);
  start_destination_write();
  run_for(600ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  EXPECT_EQ(finish_delayed_write(), 'c');
}

TEST_F(RelayClaimTest, WriteBeforeAGatewayRestartRefusesTheClaim) {
  start_delayed_write();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  restart_nodes(NodeRole::kGateway);
  EXPECT_EQ(finish_delayed_write(), 'c');
}

TEST_F(RelayClaimTest, WriteBeforeAMetadataRestartRefusesTheClaim) {
  start_delayed_write();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata);
  EXPECT_EQ(finish_delayed_write(), 'c');
}

TEST_F(RelayClaimTest, MigrationOfABusyGuestSurvivesAGatewayRestart) {
  get_links().block_link(last_hop, gateway_name);  // The relay's version is outdated.
  run_for(100ms);
  start_delayed_write();
  restart_nodes(NodeRole::kGateway);
  run_for(30s);
  EXPECT_EQ(finish_delayed_write(), 'D');
}

TEST_F(RelayClaimTest, UnchangedVersionSurvivesAMetadataRestartAndALongPartition) {
  run_for(1100ms);  // The relay polls the version.
  start_delayed_write();
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata);
  run_for(30min);
  EXPECT_EQ(finish_delayed_write(), 'D');
}

TEST_F(RelayClaimTest, MigrationOfABusyGuestSurvivesARestartOfAllNodes) {
  for (int write_count = 0; write_count < 20; ++write_count) {
    ASSERT_TRUE(write_block(*source, 0, 'c'));
  }
  run_for(20ms);
  start_delayed_write();
  restart_nodes(NodeRole::kGateway);
  restart_nodes(NodeRole::kMetadata);
  EXPECT_EQ(finish_delayed_write(), 'D');
}

TEST_F(RelayClaimTest, MigrationSurvivesTheLossOfTheGatewayAndTheShardLeaderAtTheSwitchover) {
  Process& leader = cluster->get_node(find_leader(1)).process;
  get_links().block_link(gateway_name, last_hop);  // The relay's version is outdated.
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  leader.pause();  // Its followers have not learned of that commit.
  get_process(NodeRole::kGateway).crash();
  run_for(50ms);
  start_destination_write();
  run_for(5s);
  get_process(NodeRole::kGateway).restart();
  EXPECT_EQ(finish_delayed_write(), 'D');
  leader.resume();
}

TEST_F(RelayClaimTest, WriteBeforeTheLossOfTheShardLeaderRefusesTheClaim) {
  Process& leader = cluster->get_node(find_leader(1)).process;
  get_links().block_link(last_hop, gateway_name);
  start_destination_write();
  run_for(10ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  leader.pause();
  get_process(NodeRole::kGateway).crash();
  run_for(5s);
  get_process(NodeRole::kGateway).restart();
  EXPECT_EQ(finish_delayed_write(), 'c');
  leader.resume();
}

TEST_F(RelayClaimTest, SilentRelayIsNoSuccessor) {
  const auto has_successor = [&] {
    return connect(source_uri).get_description().ends_with(nbd::kSuccessorSuffix);
  };
  run_for(2min);
  EXPECT_TRUE(has_successor());
  host->pause();  // Its connection stays open, as after a crash of its host.
  run_for(50s);
  EXPECT_TRUE(has_successor());
  run_for(20s);
  EXPECT_FALSE(has_successor());
  host->resume();
  run_for(1s);
  EXPECT_TRUE(has_successor());
}

TEST_F(RelayClaimTest, WriteDuringAShortPauseOfTheRelayRefusesTheClaim) {
  host->pause();
  start_destination_write();
  run_for(700ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  run_for(100ms);
  host->resume();
  EXPECT_EQ(finish_delayed_write(), 'c');
}

TEST_F(RelayClaimTest, MigrationSurvivesAPauseOfTheRelayBeforeTheSwitchover) {
  host->pause();
  run_for(2500ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  host->resume();
  run_for(100ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  start_destination_write();
  EXPECT_EQ(finish_delayed_write(), 'D');
}

TEST_F(RelayClaimTest, AcceptedClaimSucceedsAgainAfterItsReplyIsLost) {
  get_links().block_link(last_hop, gateway_name);
  start_destination_write();
  run_for(10ms);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.pause();
  }
  get_links().heal();
  run_for(400ms);  // The gateway accepts the claim, and waits for the shard.
  get_links().block_link(gateway_name, last_hop);
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.resume();
  }
  ASSERT_TRUE(has_error(write_block(*source, 0, 'e'), ErrorCode::kPermissionDenied));
  run_for(30s);
  ASSERT_FALSE(reply);
  EXPECT_EQ(finish_delayed_write(), 'D');
}

TEST_F(DelayedWriteFixture, DirectDestinationDoesNotResendOverTheWritesOfAResumedSource) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_destination_write();
  ASSERT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
  run_for(5s);
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  EXPECT_TRUE(
      has_error(write_block(connect(destination_uri), 0, 'D'), ErrorCode::kPermissionDenied));
  expect_to_remain_writer(*source);
}

TEST_F(DelayedWriteFixture, DirectDestinationResendsLateIfTheSourceStaysStopped) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_destination_write();
  ASSERT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
  run_for(5s);
  EXPECT_TRUE(write_block(connect(destination_uri), 0, 'D'));
}

TEST_F(DelayedWriteFixture, DeadDestinationIsCheckedAfterTheSourceClaimsAgain) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/false, /*shares_uri=*/false);
  start_delayed_write();
  host->lose_power();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  nbd::Client& reconnected_source = connect(source_uri);
  ASSERT_TRUE(run(reconnected_source.call(nbd::Command::kClaim, 0, 0)));
  get_links().heal();
  run_for(2min);
  EXPECT_EQ(read_block(reconnected_source, 0).front(), 'c');
}

}  // namespace
}  // namespace caldera
