#include <gtest/gtest.h>

#include "protocol/shard_methods.h"
#include "support/fake_cluster.h"

namespace caldera {
namespace {

class ClusterClientTest : public testing::Test, public FakeCluster {
 protected:
  auto call_node(NodeId node) { return run(cluster_client.call_node(node, methods::kVerify, {})); }
};

TEST_F(ClusterClientTest, DiscoversANodeThatTheViewLacks) {
  const proto::StorageNodeInfo info = get_node_info(nodes.back().id);
  metadata.before_view_request = {};
  metadata.view.mutable_storage_nodes()->RemoveLast();
  refresh_view();
  EXPECT_TRUE(has_error(call_node(nodes.back().id), ErrorCode::kUnavailable));
  *metadata.view.add_storage_nodes() = info;
  EXPECT_TRUE(call_node(nodes.back().id));
}

TEST_F(ClusterClientTest, KeepsItsViewWhileMetadataIsDown) {
  metadata.process.crash();
  EXPECT_TRUE(has_error(run(cluster_client.refresh_view(client.get_clock().get_time() + 5s)),
                        ErrorCode::kUnavailable));
  EXPECT_TRUE(call_node(nodes[0].id));
}

TEST_F(ClusterClientTest, OnlyPeriodicPollsAllowAStaleView) {
  simulator.run_for(2s);
  EXPECT_TRUE(metadata.last_view_request.allows_stale_view());
  refresh_view();
  EXPECT_FALSE(metadata.last_view_request.allows_stale_view());
}

TEST_F(ClusterClientTest, FirstCallToAStorageNodeLoadsAllOfThem) {
  metadata.view.mutable_version()->set_term(1);
  metadata.before_view_request = {};
  const auto storage_nodes = std::exchange(*metadata.view.mutable_storage_nodes(), {});
  auto& command_client = client.create<ClusterClient>(
      client.get_runtime(),
      ClusterClientOptions{.metadata_addresses = {metadata.process.get_address()},
                           .tracks_storage_nodes = false});
  ASSERT_TRUE(run(command_client.refresh_view()));
  EXPECT_FALSE(metadata.last_view_request.include_storage_nodes());
  *metadata.view.mutable_storage_nodes() = storage_nodes;
  EXPECT_TRUE(run(command_client.call_node(nodes[0].id, methods::kVerify, {})));
  EXPECT_TRUE(metadata.last_view_request.include_storage_nodes());
  EXPECT_FALSE(metadata.last_view_request.has_known_version());
}

TEST_F(ClusterClientTest, ConnectsToFollowersOnlyInALargeCluster) {
  Process& follower = simulator.add_process("follower");
  auto& listener = follower.create<std::unique_ptr<Listener>>(
      follower
          .execute([&] { return follower.get_runtime().network.listen(follower.get_address()); })
          .value());
  const auto accept_connection = [&] {
    return follower
        .run(run_until_deadline(listener->accept(), follower.get_clock().get_time() + 10s))
        .has_value();
  };
  for (const Address& address : {metadata.process.get_address(), follower.get_address()}) {
    metadata.view.mutable_cluster_group()->add_replica_addresses(format_address(address));
  }
  EXPECT_FALSE(accept_connection());
  metadata.view.set_retry_jitter_ms(100);
  EXPECT_TRUE(accept_connection());
}

TEST_F(ClusterClientTest, RejectsAnUnknownShard) {
  EXPECT_TRUE(has_error(run(cluster_client.call_shard(ShardId(9), methods::kOpenSession, {})),
                        ErrorCode::kInvalidArgument));
}

TEST_F(ClusterClientTest, WaitsForAnUnknownShardWhileTheViewHasNoStorageNodes) {
  metadata.before_view_request = {};
  metadata.view.clear_storage_nodes();
  const Instant deadline = client.get_clock().get_time() + 5s;
  EXPECT_TRUE(has_error(
      run(cluster_client.call_shard(ShardId(9), methods::kOpenSession, {}, {.deadline = deadline})),
      ErrorCode::kUnavailable));
  EXPECT_GE(client.get_clock().get_time(), deadline);
}

class SessionTest : public testing::Test, public FakeCluster {
 protected:
  bool has_lease() {
    return client.execute([&] { return session.has_lease(); });
  }
};

TEST_F(SessionTest, WatermarkStaysAtTheOldestReservation) {
  std::optional<ObjectReservation> first = session.reserve_object();
  const ObjectReservation second = session.reserve_object();
  session.reserve_object();
  simulator.run_for(1s);
  EXPECT_EQ(metadata.open_sessions.at(session.get_id()), first->get_id().sequence);
  first.reset();
  simulator.run_for(1s);
  EXPECT_EQ(metadata.open_sessions.at(session.get_id()), second.get_id().sequence);
}

TEST_F(SessionTest, LeaseEndsBeforeTheShardsAndReturnsWithTheConnection) {
  ASSERT_TRUE(simulator.run_until([&] { return has_lease(); }));
  EXPECT_FALSE(simulator.run_until([&] { return !has_lease(); }, 10s));
  simulator.get_links().isolate_host(client.get_name());
  EXPECT_TRUE(simulator.run_until([&] { return !has_lease(); }, FakeMetadata::kLeaseDuration));
  simulator.get_links().heal();
  EXPECT_TRUE(simulator.run_until([&] { return has_lease(); }));
}

TEST_F(SessionTest, ResponseThatArrivesDuringAPauseGrantsNoLease) {
  simulator.run_for(1s);
  client.pause();
  simulator.run_for(10s);
  metadata.process.crash();
  client.resume();
  EXPECT_FALSE(simulator.run_until([&] { return has_lease(); }, 1s));
}

TEST_F(SessionTest, NoticesThatTheShardClosedIt) {
  metadata.open_sessions.clear();
  EXPECT_TRUE(simulator.run_until([&] { return session.is_closed(); }));
  EXPECT_FALSE(has_lease());
}

TEST_F(SessionTest, CloseRemovesItFromTheShard) {
  EXPECT_TRUE(run(session.close(Instant::max())));
  EXPECT_TRUE(metadata.open_sessions.empty());
  EXPECT_FALSE(has_lease());
}

}  // namespace
}  // namespace caldera
