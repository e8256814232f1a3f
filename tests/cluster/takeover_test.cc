#include <gtest/gtest-spi.h>

#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/volumes.h"
#include "protocol/cluster_management_methods.h"

namespace caldera {
namespace {

// Bounds the virtual time for which a change of the serving process stalls a client.
class TakeoverTest : public GatewayFixture {
 protected:
  // Writes block 0 through member 0 of a group of two gateways.
  void SetUp() override {
    start_cluster({.gateway_count = 2, .gateway = {.group = {"group", "client:10809"}}});
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume}, {.gateway = "group", .is_forced = true}));
    volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
    first_client = &connect_to_member(0);
    ASSERT_TRUE(write_block(*first_client, 0, 'a'));
    run_for(10s);
  }

  Process& get_member(size_t index) { return get_process(NodeRole::kGateway, index); }

  nbd::Client& connect_to_member(size_t index) {
    return connect({get_member(index).get_address(nbd::kDefaultPort), volume_uri.export_name});
  }

  // Returns the milliseconds until a new connection to member `index` has read and written.
  int64_t measure_stall_ms(size_t index) {
    const Instant start_time = cluster->get_simulator().get_time();
    nbd::Client& client = connect_to_member(index);
    EXPECT_EQ(read_block(client, 0), make_block('a'));
    EXPECT_TRUE(write_block(client, 0, 'b'));
    return (cluster->get_simulator().get_time() - start_time) / 1ms;
  }

  nbd::Client* first_client = nullptr;
};

TEST_F(TakeoverTest, ARestartedGatewayDoesNotWaitForItsOwnReadLease) {
  get_member(0).restart();
  EXPECT_LT(measure_stall_ms(0), 250);
}

TEST_F(TakeoverTest, AMoveTakesAFewRoundTrips) {
  ASSERT_TRUE(
      run(management::move_volumes(cluster->make_context(), {kVolume}, get_member(1).get_name())));
  EXPECT_LT(measure_stall_ms(1), 50);
}

TEST_F(TakeoverTest, ATerminatedMemberIsReplacedInAFewRoundTrips) {
  // The client arrives while the member has stopped listening, and not yet released the volume.
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->disk->set_latency(5ms, 5ms);
  }
  EXPECT_EQ(read_block(connect_to_member(1), 0), make_block('a'));
  simulation::Node& member = cluster->get_node(NodeRole::kGateway, 0);
  member.may_exit = true;
  member.process.execute([&] { member.termination_requested.notify_all(); });
  EXPECT_LT(measure_stall_ms(1), 80);
}

TEST_F(TakeoverTest, AKilledMemberIsReplacedWhenItsReadLeaseExpires) {
  get_member(0).crash();
  EXPECT_LT(measure_stall_ms(1), 1100);
}

TEST_F(TakeoverTest, AMemberThatLostPowerIsReplacedWhenItsReadLeaseExpires) {
  get_member(0).lose_power();
  run_for(500ms);
  EXPECT_LT(measure_stall_ms(1), 600);
}

// A known issue: the shard waits for half a lease after its own stall.
TEST_F(TakeoverTest, AShardStallDoesNotExtendAnExpiredReadLease) {
  const uint64_t leader_change_count = get_counter("log.raft_leadership_changed");
  get_member(0).lose_power();
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.pause();
  }
  run_for(1s);
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    node->process.resume();
  }
  const int64_t stall_ms = measure_stall_ms(1);
  ASSERT_EQ(get_counter("log.raft_leadership_changed"), leader_change_count);

  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stall_ms, 250), "stall_ms");
}

TEST_F(TakeoverTest, APartitionedMemberServesNoStaleReadAfterAnotherOneRestarts) {
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    cluster->get_simulator().get_links().block_link(node->get_name(), get_member(0).get_name());
  }
  cluster->get_simulator().get_links().block_link(get_member(1).get_name(),
                                                  get_member(0).get_name());
  get_member(1).restart();
  EXPECT_LT(measure_stall_ms(1), 15'000);
  const Reply& read = start_request(*first_client, nbd::Command::kRead, 0, kBlockSize);
  run_for(100ms);
  EXPECT_FALSE(read && *read);
}

class TerminationTest : public GatewayFixture {
 protected:
  management::VolumeInfo get_info(const std::string& volume) {
    return run(management::get_volume_info(cluster->make_context(), volume)).value();
  }

  std::string find_leader_host(const std::string& volume) {
    const auto health = run(cluster->make_context().cluster.call_shard(
        get_info(volume).shard, methods::kGetGroupHealth, {}));
    return parse_address(health.value().leader_address()).value().host;
  }
};

TEST_F(TerminationTest, VolumesStayReleasedWhileTheGatewayWaitsForAnotherShard) {
  start_cluster({.metadata = {.initial_shard_count = 2}});
  ASSERT_TRUE(run(management::create_volumes_in_shard(
      cluster->make_context(), {"slow"}, kMiB,
      {.gateway = get_process(NodeRole::kGateway, 1).get_name()})));
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  ASSERT_TRUE(write_block(connect(attach_volume("slow")), 0, 'a'));
  run_for(1min);  // Each shard gets its preferred leader.
  ASSERT_NE(find_leader_host("slow"), find_leader_host(kVolume));

  simulation::Node& gateway = cluster->get_node(NodeRole::kGateway, 0);
  cluster->get_node(find_leader_host("slow")).process.pause();
  gateway.may_exit = true;
  gateway.process.execute([&] { gateway.termination_requested.notify_all(); });
  run_for(2s);
  EXPECT_EQ(get_info(kVolume).holder, std::nullopt);
}

}  // namespace
}  // namespace caldera
