// The ownership lock with clients that have no relay.

#include "cluster/ownership_fixture.h"
#include "management/upgrade.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

using nbd::Command;

class OwnershipLockTest : public OwnershipFixture {
 protected:
  void SetUp() override {
    start_cluster();
    second_uri = attach_volume(kVolume);
  }

  // Closes a connection of `uri` without DISC, 1 s after a write of `value` if there is one.
  void simulate_client_crash(const nbd::Uri& uri, std::optional<char> value) {
    Process& process = cluster->get_client();
    auto& client = process.create<std::unique_ptr<nbd::Client>>(
        run(simulation::connect_with_retries(process.get_runtime().network, uri)).value());
    if (value) {
      start_request(*client, Command::kWrite, 0, kBlockSize, *value);
    }
    run_for(1s);
    process.execute([&] { client->abort("the client has crashed"); });
    run_for(1ms);
    process.execute([&] { client = nullptr; });
    run_for(1s);
  }

  nbd::Uri second_uri;
};

// Each test calls inject_restart() between its steps, and reconnects as a client would.
class OwnershipRestartTest : public OwnershipLockTest, public testing::WithParamInterface<int> {
 protected:
  void inject_restart() { restart_nodes(static_cast<Restart>(GetParam())); }

  nbd::Client& get_connection(const nbd::Uri& uri) {
    nbd::Client*& client = connections_[uri.export_name];
    if (client == nullptr || client->has_failed()) {
      client = &connect(uri);
    }
    return *client;
  }

  bool try_write(const nbd::Uri& uri, char value) {
    return write_block(get_connection(uri), 0, value).has_value();
  }

  // Returns the reply to the write of `value`, or to its copy on a new connection.
  const Reply& resend_if_closed(const Reply* reply, const nbd::Uri& uri, char value) {
    return *reply && has_error(**reply, ErrorCode::kUnavailable)
               ? start_request(get_connection(uri), Command::kWrite, 0, kBlockSize, value)
               : *reply;
  }

 private:
  std::map<std::string, nbd::Client*> connections_;
};

INSTANTIATE_TEST_SUITE_P(Restarts, OwnershipRestartTest, testing::Range(0, 4));

TEST_P(OwnershipRestartTest, WriteWaitsUntilTheOwnerDisconnects) {
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  inject_restart();
  const Reply& first_copy = start_waiting_write(get_connection(second_uri), 'b');
  inject_restart();
  const Reply& reply = resend_if_closed(&first_copy, second_uri, 'b');
  run_for(2min);
  EXPECT_FALSE(reply.has_value());
  EXPECT_EQ(read_block(get_connection(second_uri), 0), make_block('a'));
  disconnect(get_connection(volume_uri));
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_EQ(read_block(get_connection(second_uri), 0), make_block('b'));
}

TEST_P(OwnershipRestartTest, OwnersWriteFencesAWaiterForGood) {
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  const Reply& reply = start_waiting_write(get_connection(second_uri), 'b');
  inject_restart();
  ASSERT_TRUE(try_write(volume_uri, 'c'));
  EXPECT_TRUE(is_refused(resend_if_closed(&reply, second_uri, 'b')));
  inject_restart();
  disconnect(get_connection(volume_uri));
  EXPECT_TRUE(is_write_refused(get_connection(second_uri)));
  EXPECT_TRUE(is_write_refused(connect(second_uri)));
  EXPECT_EQ(read_block(get_connection(second_uri), 0), make_block('c'));
  EXPECT_TRUE(try_write(volume_uri, 'd'));
}

TEST_P(OwnershipRestartTest, ReleasedUriAcquiresTheLockAgain) {
  for (const nbd::Uri& uri : {second_uri, volume_uri, second_uri}) {
    ASSERT_TRUE(try_write(uri, 'a'));
    disconnect(get_connection(uri));
    inject_restart();
  }
}

TEST_P(OwnershipRestartTest, HandoverCompletesAWaitingWriteAndFencesTheOwner) {
  get_connection(second_uri);
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  const Reply& reply = start_waiting_write(get_connection(second_uri), 'b');
  inject_restart();
  ASSERT_TRUE(hand_over(second_uri));
  EXPECT_TRUE(is_write_refused(get_connection(volume_uri)));
  EXPECT_TRUE(wait_for_reply(resend_if_closed(&reply, second_uri, 'b')));
  inject_restart();
  EXPECT_TRUE(is_write_refused(get_connection(volume_uri)));
  EXPECT_EQ(read_block(get_connection(volume_uri), 0), make_block('b'));

  ASSERT_TRUE(hand_over(volume_uri));
  inject_restart();
  EXPECT_TRUE(is_write_refused(get_connection(second_uri)));
  EXPECT_TRUE(try_write(volume_uri, 'c'));
}

TEST_P(OwnershipRestartTest, HandoverReservesTheLockUntilItsTargetDisconnects) {
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  ASSERT_TRUE(hand_over(second_uri));
  inject_restart();
  const Reply& reply = start_waiting_write(connect(attach_volume(kVolume)), 'b');
  disconnect(get_connection(second_uri));
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_P(OwnershipRestartTest, RevokedClientNeitherReadsNorWrites) {
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  const Reply& reply = start_waiting_write(get_connection(second_uri), 'b');
  inject_restart();
  nbd::Client& revoked = get_connection(volume_uri);
  EXPECT_TRUE(has_error(revoke_client(volume_uri, /*is_forced=*/false), ErrorCode::kConflict));
  ASSERT_TRUE(revoke_client(volume_uri, /*is_forced=*/true));
  EXPECT_TRUE(is_refused(start_request(revoked, Command::kRead, 0, kBlockSize)));
  EXPECT_TRUE(is_write_refused(revoked));
  EXPECT_TRUE(wait_for_reply(resend_if_closed(&reply, second_uri, 'b')));
  inject_restart();
  const auto refused = run(
      simulation::connect_with_retries(cluster->get_client().get_runtime().network, volume_uri));
  EXPECT_EQ(refused ? "" : refused.error().detail, nbd::kRefusedByPolicy);
  EXPECT_EQ(read_block(get_connection(second_uri), 0), make_block('b'));
}

TEST_P(OwnershipRestartTest, RevocationOfAWaiterLeavesTheOwnerWriting) {
  ASSERT_TRUE(try_write(volume_uri, 'a'));
  inject_restart();
  const Reply& reply = start_waiting_write(get_connection(second_uri), 'b');
  const Reply& read = start_request(get_connection(volume_uri), Command::kRead, 0, kBlockSize);
  ASSERT_TRUE(revoke_client(second_uri, /*is_forced=*/false));
  EXPECT_TRUE(is_refused(reply));
  EXPECT_TRUE(wait_for_reply(read));
  EXPECT_TRUE(try_write(volume_uri, 'c'));
}

TEST_P(OwnershipRestartTest, ReadOnlyClientNeverTakesTheLock) {
  const auto attachments =
      run(management::attach_volumes(cluster->make_context(), {kVolume}, {.is_read_only = true}));
  const nbd::Uri reader_uri = nbd::parse_uri(attachments.value().front().uri).value();
  for (const char value : {'a', 'b'}) {
    nbd::Client& reader = get_connection(reader_uri);
    EXPECT_TRUE(reader.has_flag(nbd::kExportReadOnly));
    EXPECT_TRUE(is_write_refused(reader));
    EXPECT_TRUE(is_refused(start_request(reader, Command::kAcquireOwnership, 0, 0)));
    EXPECT_TRUE(try_write(volume_uri, value));
    EXPECT_EQ(read_block(reader, 0), make_block(value));
    disconnect(reader);
    inject_restart();
  }
  EXPECT_TRUE(has_error(hand_over(reader_uri), ErrorCode::kConflict));
  start_waiting_write(get_connection(second_uri), 'c');
}

TEST_P(OwnershipRestartTest, NewClientTakesOverFromACrashedOwner) {
  simulate_client_crash(volume_uri, 'a');
  inject_restart();
  const Reply& earlier = start_waiting_write(get_connection(second_uri), 'b');
  EXPECT_TRUE(try_write(attach_volume(kVolume), 'c'));
  EXPECT_TRUE(is_refused(earlier));
  inject_restart();
  EXPECT_TRUE(is_write_refused(get_connection(volume_uri)));
}

TEST_P(OwnershipRestartTest, CrashedOwnerKeepsTheLockOnceItHasReconnected) {
  simulate_client_crash(volume_uri, 'a');
  get_connection(volume_uri);
  inject_restart();
  start_waiting_write(get_connection(attach_volume(kVolume)), 'b');
  EXPECT_TRUE(try_write(volume_uri, 'c'));
}

TEST_F(OwnershipLockTest, NewClientTakesOverFromAHandoverTargetThatCrashedWithoutWriting) {
  ASSERT_TRUE(hand_over(second_uri));
  simulate_client_crash(second_uri, std::nullopt);
  EXPECT_TRUE(write_block(connect(attach_volume(kVolume)), 0, 'a'));
}

// The gateway's copy of the ownership has no owner, so the release changes nothing in it.
TEST_F(OwnershipLockTest, DisconnectReleasesAHandoverOfWhichTheGatewayHasNotLearned) {
  nbd::Client& target = connect(second_uri);
  nbd::Client& other = connect(volume_uri);
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    get_links().block_link(node->get_name(), get_process(NodeRole::kGateway).get_name());
  }
  ASSERT_TRUE(hand_over(second_uri));
  disconnect(target);
  get_links().heal();
  EXPECT_TRUE(write_block(other, 0, 'a'));
}

TEST_F(OwnershipLockTest, HandoverFailsTheStalledWriteOfTheOwner) {
  nbd::Client& owner = connect(volume_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    get_links().block_link(get_process(NodeRole::kGateway).get_name(), node->get_name());
  }
  const Reply& stalled = start_waiting_write(owner, 'b');
  ASSERT_TRUE(hand_over(second_uri));
  get_links().heal();
  EXPECT_TRUE(is_refused(stalled));
  EXPECT_EQ(read_block(connect(second_uri), 0), make_block('a'));
}

TEST_F(OwnershipLockTest, WaitingWriteOfACrashedClientIsDropped) {
  nbd::Client& owner = connect(volume_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  simulate_client_crash(second_uri, 'b');
  disconnect(owner);
  run_for(10s);
  nbd::Client& next = connect(volume_uri);
  EXPECT_EQ(read_block(next, 0), make_block('a'));
  EXPECT_TRUE(write_block(next, 0, 'c'));
}

TEST_F(OwnershipLockTest, OnlyTheLastDisconnectOfTheOwnerReleasesTheLock) {
  nbd::Client& owner = connect(volume_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  disconnect(connect(volume_uri));
  start_waiting_write(connect(second_uri), 'b');
  EXPECT_TRUE(write_block(owner, 0, 'c'));
}

// The gateway cannot tell the destination's first write from a delayed one of a dead connection.
TEST_F(OwnershipLockTest, ADestinationWithTheSameUriIsMadeToReconnect) {
  for (const Restart restart : {Restart::kNone, Restart::kGateway}) {
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    restart_nodes(restart);
    nbd::Client& destination = connect(volume_uri);
    nbd::Client& source = connect(volume_uri);
    ASSERT_TRUE(write_block(source, 0, 'b'));
    EXPECT_TRUE(has_error(write_block(destination, 0, 'c'), ErrorCode::kUnavailable));
    EXPECT_EQ(read_block(source, 0), make_block('b'));
    EXPECT_TRUE(write_block(connect(volume_uri), 0, 'c'));
    EXPECT_TRUE(is_write_refused(source));
  }
}

TEST_F(OwnershipLockTest, RefusesAnOlderConnectionIfTheOwnerCannotHaveReconnected) {
  nbd::Client& finished = connect(volume_uri);
  ASSERT_TRUE(write_block(finished, 0, 'a'));
  disconnect(finished);
  nbd::Client& older = connect(volume_uri);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  EXPECT_TRUE(is_write_refused(older));
}

TEST_F(OwnershipLockTest, ResolvesAnAcquisitionWhoseResponseWasLostWithTheSession) {
  nbd::Client& first = connect(volume_uri);
  nbd::Client& second = connect(second_uri);
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    get_links().block_link(node->get_name(), get_process(NodeRole::kGateway).get_name());
  }
  const Reply& acquiring = start_waiting_write(second, 'b');
  const Reply& waiting = start_waiting_write(first, 'c');
  get_links().heal();
  EXPECT_TRUE(wait_for_reply(acquiring));
  EXPECT_TRUE(write_block(second, 1, 'b'));
  EXPECT_TRUE(is_refused(waiting));
  EXPECT_EQ(read_block(first, 0), make_block('b'));
}

class OwnershipUpgradeTest : public OwnershipFixture {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.metadata.cluster.initial_format_version = kFormatVersion3;
    start_cluster(configuration);
    second_uri = attach_volume(kVolume);
    owner = &connect(volume_uri);
    ASSERT_TRUE(write_block(*owner, 0, 'a'));
  }

  void finalize_upgrade() {
    ASSERT_TRUE(run(management::finalize_upgrade(cluster->make_context())));
    run_for(1min);
  }

  nbd::Uri second_uri;
  nbd::Client* owner = nullptr;
};

TEST_F(OwnershipUpgradeTest, WriteWaitsForTheOwnerBeforeTheFinalization) {
  const Reply& reply = start_waiting_write(connect(second_uri), 'b');
  EXPECT_FALSE(hand_over(second_uri));
  disconnect(*owner);
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(OwnershipUpgradeTest, FenceBecomesDurableAfterTheFinalization) {
  const Reply& reply = start_waiting_write(connect(second_uri), 'b');
  ASSERT_TRUE(write_block(*owner, 0, 'c'));
  EXPECT_TRUE(is_refused(reply));
  finalize_upgrade();
  ASSERT_TRUE(write_block(*owner, 0, 'd'));
  restart_nodes(Restart::kGateway);
  EXPECT_TRUE(is_write_refused(connect(second_uri)));
  start_waiting_write(connect(attach_volume(kVolume)), 'e');
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'f'));
}

TEST_F(OwnershipUpgradeTest, IdleOwnerKeepsTheLockAcrossTheFinalizationAndARestart) {
  finalize_upgrade();
  restart_nodes(Restart::kGateway);
  start_waiting_write(connect(second_uri), 'b');
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'c'));
}

TEST_F(OwnershipUpgradeTest, HandoverCompletesAWriteFromBeforeTheFinalization) {
  const Reply& reply = start_waiting_write(connect(second_uri), 'b');
  finalize_upgrade();
  ASSERT_TRUE(hand_over(second_uri));
  EXPECT_TRUE(wait_for_reply(reply));
  EXPECT_TRUE(is_write_refused(*owner));
}

}  // namespace
}  // namespace caldera
