// A client's first write reaches the gateway after the writes of another client.

#include "cluster/ownership_fixture.h"
#include "relay/relay.h"
#include "runtime/acceptor.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

Task<> serve_guest(relay::RelayServer& relay, std::unique_ptr<Stream> stream) {
  std::ignore = co_await relay.serve_client(*stream);
}

// A relay does not leave an address that the cluster does not know, so it cannot avoid a blocked
// link.
class TunnelNetwork final : public Network {
 public:
  TunnelNetwork(Network& network, Address target) : network_(network), target_(std::move(target)) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    return network_.listen(address);
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override {
    EXPECT_EQ(address.host, "tunnel");
    return network_.connect(target_);
  }

 private:
  Network& network_;
  Address target_;
};

Task<> run_relay(Process& host, nbd::Uri uri) {
  Network& network = host.get_runtime().network;
  const auto listener = network.listen(host.get_address()).value();
  TunnelNetwork tunnel(network, std::exchange(uri.address, {"tunnel", nbd::kDefaultPort}));
  relay::RelayServer relay(tunnel, [&](const std::string&) { return relay::RelayTarget{uri}; });
  TaskScope guests;
  co_await accept_connections(*listener, guests, std::bind_front(serve_guest, std::ref(relay)));
}

// `source` has written since `destination` has connected, as in a live migration.
class DelayedWriteFixture : public OwnershipFixture {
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
    link_source = is_forwarded ? uri.address.host : host->get_name();
    link_target = source_uri.address.host;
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
    get_links().block_link(link_source, link_target);
    start_destination_write();
    run_for(3s);
  }

  void deliver_delayed_write() {
    get_links().heal();
    run_for(2min);
  }

  void expect_source_uri_to_keep_its_write() {
    nbd::Client& client = connect(source_uri);
    EXPECT_EQ(read_block(client, 0).front(), 'c');
    EXPECT_TRUE(write_block(client, 0, 'd'));
  }

  std::string gateway_name;
  // The link that delays the destination's requests. By default, it ends at the holder.
  std::string link_source;
  std::string link_target;
  Process* host = nullptr;
  nbd::Uri source_uri;
  nbd::Uri destination_uri;
  nbd::Client* source = nullptr;
  nbd::Client* destination = nullptr;
  Reply reply;
};

// The destination has lost power with a write in transit, and the source has written since.
class DeadDestinationTest : public DelayedWriteFixture,
                            public testing::WithParamInterface<std::tuple<bool, bool, bool>> {
 protected:
  void SetUp() override {
    const auto [uses_relay, is_forwarded, shares_uri] = GetParam();
    start_migration(uses_relay, is_forwarded, shares_uri);
    start_delayed_write();
    host->lose_power();
    ASSERT_TRUE(write_block(*source, 0, 'c'));
  }

  // A relay's guest has succeeded the source, and looks like a migrated guest that is cut off.
  void expect_source_uri_to_keep_its_write_after_the_release() {
    if (!std::get<0>(GetParam())) {
      expect_source_uri_to_keep_its_write();
      return;
    }
    nbd::Client& client = connect(source_uri);
    start_waiting_write(client, 'd');
    EXPECT_EQ(read_block(client, 0).front(), 'c');
    ASSERT_TRUE(hand_over(source_uri));
    EXPECT_TRUE(write_block(connect(source_uri), 0, 'd'));
    run_for(2min);
    EXPECT_EQ(read_block(connect(source_uri), 0).front(), 'd');
  }
};

INSTANTIATE_TEST_SUITE_P(Paths, DeadDestinationTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_P(DeadDestinationTest, WriteDoesNotDisturbAResumedSource) {
  deliver_delayed_write();
  EXPECT_EQ(read_block(*source, 0).front(), 'c');
  EXPECT_TRUE(write_block(*source, 0, 'd'));
}

TEST_P(DeadDestinationTest, WriteDoesNotDisturbAReconnectedSource) {
  nbd::Client& reconnected_source = connect(source_uri);
  ASSERT_TRUE(write_block(reconnected_source, 1, 'c'));
  deliver_delayed_write();
  EXPECT_EQ(read_block(reconnected_source, 0).front(), 'c');
  EXPECT_TRUE(write_block(reconnected_source, 0, 'd'));
}

TEST_P(DeadDestinationTest, WriteThatArrivesAfterTheReleaseIsNotApplied) {
  disconnect(*source);
  deliver_delayed_write();
  expect_source_uri_to_keep_its_write_after_the_release();
}

TEST_P(DeadDestinationTest, WriteThatWaitsForTheReleaseIsNotApplied) {
  deliver_delayed_write();
  disconnect(*source);
  run_for(2min);
  expect_source_uri_to_keep_its_write_after_the_release();
}

TEST_P(DeadDestinationTest, HandoverDoesNotApplyTheWrite) {
  deliver_delayed_write();
  ASSERT_TRUE(hand_over(destination_uri));
  run_for(2min);
  EXPECT_EQ(read_block(*source, 0).front(), 'c');
}

TEST_F(DelayedWriteFixture, DirectDestinationKeepsItsConnection) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/false, /*shares_uri=*/false);
  start_destination_write();
  EXPECT_TRUE(host->run(destination->call(nbd::Command::kRead, kBlockSize, kBlockSize)));
  disconnect(*source);
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(host->run(destination->call(nbd::Command::kRead, kBlockSize, kBlockSize)));
  EXPECT_EQ(read_block(connect(source_uri), 0).front(), 'D');
}

TEST_F(DelayedWriteFixture, DirectDestinationInAGroupResendsAfterTheRelease) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_destination_write();
  disconnect(*source);
  ASSERT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
  run_for(5s);
  EXPECT_TRUE(write_block(connect(destination_uri), 0, 'D'));
}

TEST_F(DelayedWriteFixture, DirectDestinationDoesNotResendOverTheWritesOfAResumedSource) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/true, /*shares_uri=*/false);
  start_destination_write();
  run_for(1s);
  disconnect(*source);
  ASSERT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
  nbd::Client& resumed_source = connect(source_uri);
  ASSERT_TRUE(write_block(resumed_source, 0, 'c'));
  disconnect(resumed_source);
  EXPECT_TRUE(is_write_refused(connect(destination_uri)));
  expect_source_uri_to_keep_its_write();
}

TEST_F(DelayedWriteFixture, RelayReportsEioForAnAppliedWriteWhoseRetryIsRefused) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/false, /*shares_uri=*/false);
  disconnect(*source);
  start_destination_write();
  ASSERT_TRUE(wait_for_reply(reply));
  get_links().block_link(gateway_name, host->get_name());
  start_destination_write();
  run_for(20s);
  ASSERT_TRUE(hand_over(source_uri));
  get_links().heal();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kIo));
}

TEST_F(DelayedWriteFixture, WriteOfADeadOwnerIsNotAppliedAfterAHandoverBackToIt) {
  start_migration(/*uses_relay=*/true, /*is_forwarded=*/true, /*shares_uri=*/false);
  disconnect(*source);
  start_destination_write();
  ASSERT_TRUE(wait_for_reply(reply));
  start_delayed_write();
  host->lose_power();
  ASSERT_TRUE(hand_over(source_uri));
  nbd::Client& client = connect(source_uri);
  ASSERT_TRUE(write_block(client, 0, 'c'));
  ASSERT_TRUE(hand_over(destination_uri));
  deliver_delayed_write();
  EXPECT_EQ(read_block(client, 0).front(), 'c');
}

TEST_F(DelayedWriteFixture, RefusedCopyOfAWriteEndsTheConnectionOfTheDelayedOne) {
  start_migration(/*uses_relay=*/false, /*is_forwarded=*/false, /*shares_uri=*/false);
  disconnect(*source);
  start_destination_write();
  ASSERT_TRUE(wait_for_reply(reply));
  start_delayed_write();  // Its connection stays open, as behind a proxy.
  ASSERT_TRUE(hand_over(source_uri));
  EXPECT_TRUE(is_write_refused(connect(destination_uri)));
  nbd::Client& client = connect(source_uri);
  ASSERT_TRUE(write_block(client, 0, 'c'));
  ASSERT_TRUE(hand_over(destination_uri));
  deliver_delayed_write();
  EXPECT_EQ(read_block(client, 0).front(), 'c');
}

// Its last write is in transit.
class KilledOwnerTest : public DelayedWriteFixture {
 protected:
  void SetUp() override {
    start_migration(/*uses_relay=*/false, /*is_forwarded=*/false, /*shares_uri=*/false);
    disconnect(*source);
    start_destination_write();
    ASSERT_TRUE(wait_for_reply(reply));
    start_delayed_write();
    host->crash();
    replacement_uri = attach_client();
  }

  nbd::Uri replacement_uri;
};

TEST_F(KilledOwnerTest, ReplacementThatConnectsAfterTheCloseTakesOver) {
  deliver_delayed_write();
  nbd::Client& replacement = connect(replacement_uri);
  EXPECT_TRUE(write_block(replacement, 0, 'c'));
  run_for(2min);
  EXPECT_EQ(read_block(replacement, 0).front(), 'c');
}

TEST_F(KilledOwnerTest, ReplacementThatConnectsBeforeTheCloseNeedsAHandover) {
  nbd::Client& replacement = connect(replacement_uri);
  const Reply& waiting = start_waiting_write(replacement, 'c');
  deliver_delayed_write();
  EXPECT_FALSE(waiting && *waiting);
  ASSERT_TRUE(hand_over(replacement_uri));
  EXPECT_TRUE(write_block(replacement, 0, 'c'));
  EXPECT_EQ(read_block(replacement, 0).front(), 'c');
}

// The parameters are whether a member forwards the relay's connection, and a Restart.
class RelayedMigrationTest : public DelayedWriteFixture,
                             public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  void SetUp() override {
    start_migration(/*uses_relay=*/true, std::get<0>(GetParam()), /*shares_uri=*/false);
    // After a restart, the source may need the link between the members.
    link_source = host->get_name();
    link_target = destination_uri.address.host;
  }

  void inject_restart() {
    restart_nodes(static_cast<Restart>(std::get<1>(GetParam())));
    source = source->has_failed() ? &connect(source_uri) : source;
  }

  // Returns the first byte of block 0 once the destination has its reply.
  char finish_destination_write() {
    const bool is_accepted = wait_for_reply(reply).has_value();
    const char value = read_block(connect(source_uri), 0).front();
    EXPECT_EQ(is_accepted, value == 'D');
    return value;
  }
};

INSTANTIATE_TEST_SUITE_P(Restarts, RelayedMigrationTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 4)));

TEST_P(RelayedMigrationTest, SurvivesALongPartitionAtTheSwitchover) {
  start_delayed_write();
  inject_restart();
  disconnect(*source);
  inject_restart();
  run_for(30min);
  get_links().heal();
  EXPECT_EQ(finish_destination_write(), 'D');
}

TEST_P(RelayedMigrationTest, SurvivesAPauseOfTheRelayAtTheSwitchover) {
  host->pause();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  start_destination_write();
  inject_restart();
  disconnect(*source);
  run_for(2min);
  host->resume();
  EXPECT_EQ(finish_destination_write(), 'D');
}

TEST_P(RelayedMigrationTest, SurvivesTheLossOfTheReplyToItsAcquisition) {
  start_destination_write();
  run_for(100ms);
  get_links().block_link(link_target, link_source);
  disconnect(*source);
  run_for(1s);
  inject_restart();
  run_for(30s);
  get_links().heal();
  EXPECT_EQ(finish_destination_write(), 'D');
}

TEST_P(RelayedMigrationTest, ResumedSourceFencesAWaitingDestination) {
  start_destination_write();
  run_for(1s);
  get_links().block_link(link_source, link_target);
  inject_restart();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  inject_restart();
  disconnect(*source);
  get_links().heal();
  EXPECT_EQ(finish_destination_write(), 'c');
  start_destination_write();
  EXPECT_TRUE(is_refused(reply));
}

TEST_P(RelayedMigrationTest, DelayedWriteWaitsForAResumedSource) {
  start_delayed_write();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  inject_restart();
  deliver_delayed_write();
  EXPECT_FALSE(reply.has_value());
  ASSERT_TRUE(write_block(*source, 1, 'c'));
  EXPECT_EQ(finish_destination_write(), 'c');
}

// The limit in the fault model of docs/guarantees.md. The write is in flight throughout.
TEST_P(RelayedMigrationTest, LiveWriteThatArrivesAfterTheLastOneOfTheSourceCountsAsNew) {
  start_delayed_write();
  ASSERT_TRUE(write_block(*source, 0, 'c'));
  inject_restart();
  deliver_delayed_write();
  disconnect(*source);
  EXPECT_EQ(finish_destination_write(), 'D');
}

TEST_P(RelayedMigrationTest, HandoverCompletesADelayedWrite) {
  start_delayed_write();
  ASSERT_TRUE(hand_over(destination_uri));
  inject_restart();
  EXPECT_TRUE(is_write_refused(*source));
  get_links().heal();
  EXPECT_EQ(finish_destination_write(), 'D');
}

}  // namespace
}  // namespace caldera
