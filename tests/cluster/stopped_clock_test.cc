// A gateway in a paused virtual machine, whose clock does not advance.
#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/snapshots.h"
#include "protocol/confirmation_message.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

class StoppedClockTest : public GatewayFixture {
 protected:
  void pause_gateway() {
    Process& gateway = get_process(NodeRole::kGateway);
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      cluster->get_simulator().get_links().block_link(node->get_name(), gateway.get_name());
    }
    gateway.pause();
    pause_time = gateway.get_clock().get_time();
  }

  nbd::Uri attach_snapshot_at_first_gateway(const std::string& snapshot) {
    const std::vector<management::SnapshotName> names = {{kVolume, snapshot}};
    EXPECT_TRUE(run(management::create_snapshots(cluster->make_context(), names)));
    const auto attachments = run(management::attach_snapshots(
        cluster->make_context(), names, {.gateway = get_process(NodeRole::kGateway).get_name()}));
    return nbd::parse_uri(attachments.value().front().uri).value();
  }

  // Pauses the first gateway, and writes 'b' to block 0 through the second.
  void replace_paused_gateway() {
    pause_gateway();
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume},
        {.gateway = get_process(NodeRole::kGateway, 1).get_name(), .is_forced = true}));
    ASSERT_TRUE(attachments);
    ASSERT_TRUE(write_block(connect(nbd::parse_uri(attachments->front().uri).value()), 0, 'b'));
  }

  // The gateway hears nothing from the metadata nodes for the rest of its lease.
  void resume_gateway() {
    Process& gateway = get_process(NodeRole::kGateway);
    gateway.get_clock().set_time(pause_time);
    gateway.resume();
    run_for(1s);
    cluster->get_simulator().get_links().heal();
  }

  Instant pause_time;
};

TEST_F(StoppedClockTest, AResumedGatewayServesNoStaleRead) {
  start_cluster();
  nbd::Client& old_client = connect(volume_uri);
  ASSERT_TRUE(write_block(old_client, 0, 'a'));
  replace_paused_gateway();
  const Reply& reply = start_request(old_client, nbd::Command::kRead, 0, kBlockSize);
  resume_gateway();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
}

TEST_F(StoppedClockTest, AResumedGatewayServesNoDetachedSnapshot) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  nbd::Client& client = connect(attach_snapshot_at_first_gateway("first"));
  ASSERT_EQ(read_block(client, 0), make_block('a'));
  pause_gateway();
  ASSERT_TRUE(run(management::detach_snapshots(cluster->make_context(), {{kVolume, "first"}})));
  const Reply& reply = start_request(client, nbd::Command::kRead, 0, kBlockSize);
  resume_gateway();
  EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kPermissionDenied));
}

TEST_F(StoppedClockTest, AResumedGatewayReportsNoStaleHole) {
  start_cluster();
  Process& client = cluster->get_client();
  Stream& stream = *client.create<std::unique_ptr<Stream>>(
      run(simulation::connect_for_block_status(client.get_runtime().network, volume_uri)).value());
  ASSERT_EQ(run(simulation::query_holes(stream, {0, 1})).value().size(), 1);
  replace_paused_gateway();
  auto& holes = client.create<std::optional<Result<std::vector<simulation::CellRange>>>>();
  client.spawn(store_result(simulation::query_holes(stream, {0, 1}), holes));
  resume_gateway();
  cluster->run_until([&] { return holes.has_value(); }, 60s);
  EXPECT_FALSE(holes.value());
}

TEST_F(StoppedClockTest, AResumedGatewayServesNoBitmapOfADetachedSnapshot) {
  start_cluster();
  create_and_attach_snapshot("base");
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  const nbd::Uri uri = attach_snapshot_at_first_gateway("target");
  Process& client = cluster->get_client();
  Stream& stream = *client.create<std::unique_ptr<Stream>>(
      run(simulation::connect_for_block_status(client.get_runtime().network, uri,
                                               "qemu:dirty-bitmap:base"))
          .value());
  ASSERT_TRUE(run(simulation::query_holes(stream, {0, 1})));
  pause_gateway();
  ASSERT_TRUE(run(management::detach_snapshots(cluster->make_context(), {{kVolume, "target"}})));
  auto& reply = client.create<std::optional<Result<std::vector<simulation::CellRange>>>>();
  client.spawn(store_result(simulation::query_holes(stream, {0, 1}), reply));
  resume_gateway();
  cluster->run_until([&] { return reply.has_value(); }, 60s);
  EXPECT_FALSE(reply.value());
}

// The shard's leader is paused together with the gateway, and also with its clock.
class StoppedLeaderClockTest : public StoppedClockTest {
 protected:
  void SetUp() override {
    start_cluster();
    old_client = &connect(volume_uri);
    const simulation::MessageInterceptor interceptor(
        *cluster, [this](const simulation::InterceptedMessage& message) {
          if (message.method_id == methods::kCommit.id && !message.is_request && !message.error) {
            leader = &cluster->get_node(message.server_host);
          }
          message.deliver();
        });
    ASSERT_TRUE(write_block(*old_client, 0, 'a'));
    followers = cluster->get_nodes(NodeRole::kMetadata);
    ASSERT_EQ(std::erase(followers, leader), 1);
  }

  // The gateway's next round asks all replicas, and its read waits for that round.
  void replace_gateway_and_leader() {
    ASSERT_EQ(read_block(*old_client, 0), make_block('a'));
    run_for(1100ms);
    for (const simulation::Node* follower : followers) {
      cluster->get_simulator().get_links().partition({leader->get_name()}, {follower->get_name()});
    }
    leader->process.pause();
    leader_pause_time = leader->process.get_clock().get_time();
    replace_paused_gateway();
  }

  // The leader hears from no other replica. The gateway reaches all of them, but gets only reports.
  void expect_no_stale_read() {
    SimulatedLinks& links = cluster->get_simulator().get_links();
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      links.unblock_link(node->get_name(), get_process(NodeRole::kGateway).get_name());
    }
    std::set<std::string> reporting_hosts;
    const simulation::MessageInterceptor interceptor(
        *cluster, [&](const simulation::InterceptedMessage& message) {
          if (message.method_id == methods::kConfirmSession.id && !message.is_request &&
              !message.error) {
            reporting_hosts.insert(message.server_host);
          }
          if (message.method_id != methods::kRenewSession.id) {
            message.deliver();
          }
        });
    const Reply& reply = start_request(*old_client, nbd::Command::kRead, 0, kBlockSize);
    run_for(10ms);
    leader->process.get_clock().set_time(leader_pause_time);
    leader->process.resume();
    get_process(NodeRole::kGateway).get_clock().set_time(pause_time);
    get_process(NodeRole::kGateway).resume();
    run_for(500ms);
    EXPECT_TRUE(reporting_hosts.contains(leader->get_name()));
    EXPECT_GE(reporting_hosts.size(), 2);
    EXPECT_FALSE(reply && reply->has_value());
  }

  nbd::Client* old_client = nullptr;
  simulation::Node* leader = nullptr;
  simulation::NodeList followers;
  Instant leader_pause_time;
};

TEST_F(StoppedLeaderClockTest, FollowersInALaterTermConfirmNothing) {
  replace_gateway_and_leader();
  expect_no_stale_read();
}

TEST_F(StoppedLeaderClockTest, FollowersThatWereRolledBackToTheLeadersTermConfirmNothing) {
  std::vector<simulation::MonitoredDisk::Image> old_images;
  for (const simulation::Node* follower : followers) {
    old_images.push_back(follower->monitored_disk->save_image());
  }
  replace_gateway_and_leader();
  for (size_t index = 0; index < followers.size(); ++index) {
    followers[index]->process.crash();
    followers[index]->swap_disk(old_images[index]);
  }
  for (simulation::Node* follower : followers) {
    follower->process.restart();
  }
  run_for(2s);
  expect_no_stale_read();
}

}  // namespace
}  // namespace caldera
