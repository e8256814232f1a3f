// A guest's relay among gateways that have no configured group.

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/clients.h"
#include "management/volumes.h"
#include "relay/relay.h"
#include "runtime/acceptor.h"

namespace caldera {
namespace {

class DefaultFailoverTest : public GatewayFixture {
 protected:
  void SetUp() override {
    start_cluster({.storage_node_count = 14, .gateway_count = 3});
    run_for(2s);  // Each gateway learns its peers.
    hypervisor = &cluster->get_simulator().add_process("hypervisor");
    hypervisor->spawn(run_relay());
    run_for(1ms);
  }

  // The relay uses the fixture's members when it releases its guests.
  void TearDown() override {
    hypervisor->crash();
    GatewayFixture::TearDown();
  }

  Task<> run_relay() {
    Network& network = hypervisor->get_runtime().network;
    const auto listener = network.listen(hypervisor->get_address()).value();
    relay::RelayServer relay(network, [this](const std::string&) {
      const auto store = [this](const auto& addresses) { known_gateways = addresses; };
      return relay::RelayTarget{.uri = volume_uri, .gateways = {known_gateways, store}};
    });
    TaskScope guests;
    co_await accept_connections(*listener, guests, std::bind_front(serve_guest, std::ref(relay)));
  }

  static Task<> serve_guest(relay::RelayServer& relay, std::unique_ptr<Stream> stream) {
    std::ignore = co_await relay.serve_client(*stream);
  }

  nbd::Client& connect_guest() { return connect({hypervisor->get_address()}); }

  nbd::Client& start_owner() {
    nbd::Client& guest = connect_guest();
    EXPECT_TRUE(write_block(guest, 0, 'a'));
    return guest;
  }

  // The client keeps its socket open, so the relay closes it after a timeout.
  void close_guest(nbd::Client& guest) {
    run(guest.disconnect());
    run_for(nbd::kCloseTimeout + 1s);
  }

  // Also checks the data of start_owner().
  void check_write_within(nbd::Client& guest, Duration timeout) {
    const Reply& reply = start_request(guest, nbd::Command::kWrite, kBlockSize, kBlockSize, 'b');
    run_for(timeout);
    ASSERT_TRUE(reply && *reply);
    EXPECT_EQ(read_block(guest, 0), make_block('a'));
    EXPECT_EQ(read_block(guest, 1), make_block('b'));
  }

  void cut_gateway_from(NodeRole role) {
    for (const simulation::Node* node : cluster->get_nodes(role)) {
      get_links().partition({get_gateway(0).get_name()}, {node->get_name()});
    }
  }

  Status move_volume(size_t index) {
    return run(management::move_volumes(cluster->make_context(), {kVolume},
                                        get_gateway(index).get_name()));
  }

  management::VolumeInfo get_volume_info() {
    return run(management::get_volume_info(cluster->make_context(), kVolume)).value();
  }

  size_t find_holder_index() {
    size_t index = 0;
    while (get_gateway(index).get_name() != get_volume_info().holder.value()) {
      ++index;
    }
    return index;
  }

  Process& get_gateway(size_t index) { return get_process(NodeRole::kGateway, index); }
  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  Process* hypervisor = nullptr;
  std::vector<std::string> known_gateways;
};

TEST_F(DefaultFailoverTest, GuestLeavesTwoKilledGateways) {
  nbd::Client& guest = start_owner();
  for (int count = 0; count < 2; ++count) {
    get_gateway(find_holder_index()).crash();
    check_write_within(guest, 1200ms);
  }
}

TEST_F(DefaultFailoverTest, GuestLeavesAPausedGatewayRepeatedly) {
  nbd::Client& guest = start_owner();
  for (int count = 0; count < 5; ++count) {
    Process& holder = get_gateway(find_holder_index());
    holder.pause();
    check_write_within(guest, 1500ms);
    holder.resume();
    run_for(5s);
  }
}

TEST_F(DefaultFailoverTest, GuestLeavesAGatewayWithoutPower) {
  nbd::Client& guest = start_owner();
  get_gateway(0).lose_power();
  check_write_within(guest, 1500ms);
}

TEST_F(DefaultFailoverTest, GuestLeavesAGatewayThatIsCutFromTheMetadata) {
  nbd::Client& guest = start_owner();
  cut_gateway_from(NodeRole::kMetadata);
  check_write_within(guest, 2s);
}

TEST_F(DefaultFailoverTest, GuestLeavesAGatewayThatIsCutFromTheStorage) {
  nbd::Client& guest = start_owner();
  cut_gateway_from(NodeRole::kStorage);
  check_write_within(guest, 22s);
}

TEST_F(DefaultFailoverTest, WriteLeavesAGatewayThatServesOnlyReads) {
  nbd::Client& guest = start_owner();
  cut_gateway_from(NodeRole::kStorage);
  const Reply& write = start_request(guest, nbd::Command::kWrite, kBlockSize, kBlockSize, 'b');
  for (int count = 0; count < 500 && !write; ++count) {
    ASSERT_EQ(read_block(guest, 2), make_block(0));
    run_for(50ms);
  }
  EXPECT_TRUE(write && *write);
}

TEST_F(DefaultFailoverTest, ReadPassesAWriteForWhichTheGatewayHasNoMemory) {
  ASSERT_TRUE(run(management::resize_volume(cluster->make_context(), kVolume, 32 * kMiB)));
  nbd::Client& guest = start_owner();
  for (size_t index = 0; index < 4; ++index) {
    get_process(NodeRole::kStorage, index).crash();
  }
  // This copy keeps its memory after the relay has lost its connection.
  const Reply& write = start_request(guest, nbd::Command::kWrite, kMiB, 18 * kMiB, 'b');
  run_for(5s);
  get_links().partition({get_gateway(0).get_name()}, {hypervisor->get_name()});
  const Reply& read = start_request(guest, nbd::Command::kRead, 0, kBlockSize);
  run_for(15s);
  EXPECT_TRUE(read && *read);
  EXPECT_FALSE(write);
  for (size_t index = 0; index < 4; ++index) {
    get_process(NodeRole::kStorage, index).restart();
  }
  EXPECT_TRUE(wait_for_reply(write));
}

TEST_F(DefaultFailoverTest, GuestThatIsCutFromTheHolderIsForwarded) {
  nbd::Client& guest = start_owner();
  get_links().partition({get_gateway(0).get_name()}, {hypervisor->get_name()});
  check_write_within(guest, 2s);
  EXPECT_EQ(find_holder_index(), 0);

  // Afterwards, it needs no forwarder.
  get_links().heal();
  run_for(20min);
  get_gateway(1).pause();
  get_gateway(2).pause();
  check_write_within(guest, 100ms);
}

TEST_F(DefaultFailoverTest, GuestFollowsAMoveToTheHolderItself) {
  nbd::Client& guest = start_owner();
  ASSERT_TRUE(move_volume(2));
  check_write_within(guest, 300ms);
  EXPECT_EQ(find_holder_index(), 2);
  get_gateway(0).pause();
  check_write_within(guest, 100ms);
}

TEST_F(DefaultFailoverTest, PlannedMoveDelaysNoWriteByATimeout) {
  nbd::Client& guest = start_owner();
  Simulator& simulator = cluster->get_simulator();
  for (size_t index = 1; index <= 6; ++index) {
    std::optional<Status> status;
    cluster->get_client().spawn(
        store_result(management::move_volumes(cluster->make_context(), {kVolume},
                                              get_gateway(index % 3).get_name()),
                     status));
    Duration max_latency{};
    for (const Instant end_time = simulator.get_time() + 2s; simulator.get_time() < end_time;) {
      const Instant start_time = simulator.get_time();
      ASSERT_TRUE(write_block(guest, 1, 'b'));
      max_latency = std::max(max_latency, simulator.get_time() - start_time);
    }
    ASSERT_TRUE(status && *status);
    EXPECT_EQ(find_holder_index(), index % 3);
    EXPECT_LT(max_latency, 100ms);
  }
}

TEST_F(DefaultFailoverTest, GuestLeavesAGatewayThatPausesAtAnyStepOfAMove) {
  nbd::Client& guest = start_owner();
  for (Duration delay{}; delay < 12ms; delay += 300us) {
    const size_t index = (find_holder_index() + 1) % 3;
    ASSERT_TRUE(move_volume(index));
    start_request(guest, nbd::Command::kRead, 0, kBlockSize);
    run_for(delay);
    get_gateway(index).pause();
    check_write_within(guest, 3s);
    get_gateway(index).resume();
    run_for(3s);
  }
}

TEST_F(DefaultFailoverTest, GuestStartsWhileTheGatewayOfItsUriIsDown) {
  nbd::Client& first_guest = start_owner();
  close_guest(first_guest);
  get_gateway(0).lose_power();
  check_write_within(connect_guest(), 1s);
}

TEST_F(DefaultFailoverTest, HolderStaysThroughShortPausesAndAMetadataOutage) {
  nbd::Client& guest = start_owner();
  nbd::Client& reader = connect(volume_uri);  // A takeover would close this connection.
  for (int count = 0; count < 10; ++count) {
    get_gateway(0).pause();
    const Reply& reply = start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'a');
    run_for(500ms);
    get_gateway(0).resume();
    ASSERT_TRUE(wait_for_reply(reply));
  }
  for (const Duration duration : {900ms, 2300ms, 7100ms, 60000ms}) {
    std::ranges::for_each(cluster->get_nodes(NodeRole::kMetadata),
                          [](simulation::Node* node) { node->process.pause(); });
    const Reply& reply = start_request(guest, nbd::Command::kWrite, 0, kBlockSize, 'a');
    run_for(duration);
    std::ranges::for_each(cluster->get_nodes(NodeRole::kMetadata),
                          [](simulation::Node* node) { node->process.resume(); });
    ASSERT_TRUE(wait_for_reply(reply));
    run_for(3s);
    ASSERT_EQ(read_block(reader, 0), make_block('a')) << duration / 1ms;
  }
}

TEST_F(DefaultFailoverTest, DirectOwnerKeepsItsGatewayThroughAPause) {
  nbd::Client& owner = connect(volume_uri);
  ASSERT_TRUE(write_block(owner, 0, 'a'));
  volume_uri = attach_volume(kVolume);
  nbd::Client& reader = connect_guest();
  EXPECT_TRUE(has_error(move_volume(1), ErrorCode::kConflict));
  get_gateway(0).pause();
  const Reply& read = start_request(reader, nbd::Command::kRead, 0, kBlockSize);
  run_for(30s);
  get_gateway(0).resume();
  EXPECT_TRUE(wait_for_reply(read));
  check_write_within(owner, 2s);
}

TEST_F(DefaultFailoverTest, DirectUriWorksAfterAFailover) {
  nbd::Client& guest = start_owner();
  get_gateway(0).crash();
  check_write_within(guest, 1200ms);
  get_gateway(0).restart();
  close_guest(guest);
  volume_uri = attach_volume(kVolume);
  check_write_within(connect(volume_uri), 1s);
  ASSERT_NE(find_holder_index(), 0);

  get_gateway(find_holder_index()).crash();
  check_write_within(connect(volume_uri), 1s);
}

}  // namespace
}  // namespace caldera
