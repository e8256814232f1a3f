// A gateway in a paused virtual machine, whose clock does not advance.
#include "management/attachments.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "simulation/nbd_requests.h"
#include "unit/gateway/gateway_fixture.h"

namespace caldera {
namespace {

class StoppedClockTest : public GatewayFixture {
 protected:
  // Pauses the first gateway, and writes 'b' to block 0 through the second.
  void replace_paused_gateway() {
    Process& gateway = get_process(NodeRole::kGateway);
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      cluster->get_simulator().get_links().block_link(node->get_name(), gateway.get_name());
    }
    gateway.pause();
    pause_time = gateway.get_clock().get_time();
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

// Holds the confirmations of the first gateway, while its renewals pass.
class EpochConfirmationTest : public GatewayFixture {
 protected:
  void hold_confirmations() {
    interceptor.emplace(*cluster, [this](const simulation::InterceptedMessage& message) {
      if (message.is_request && message.method_id == methods::kRenewSession.id &&
          parse_message<proto::RenewSessionRequest>(to_bytes(message.request_body))
              ->is_confirmation()) {
        confirmations.push_back(message);
      } else {
        message.deliver();
      }
    });
  }

  std::vector<simulation::InterceptedMessage> confirmations;
  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_F(EpochConfirmationTest, VolumesShareOneThatIsSentAfterTheirReadsHaveArrived) {
  start_cluster();
  std::vector<nbd::Client*> clients;
  for (const char* name : {"first", "second", "third"}) {
    ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kMiB)));
    clients.push_back(&connect(attach_volume(name)));
  }
  hold_confirmations();
  std::vector<const Reply*> replies;
  for (nbd::Client* client : clients) {
    replies.push_back(&start_request(*client, nbd::Command::kRead, 0, kBlockSize));
    run_for(3ms);
  }
  const auto count_replies = [&] {
    return std::ranges::count_if(replies, [](const Reply* reply) { return reply->has_value(); });
  };
  for (const auto& [confirmation_count, reply_count] : {std::pair(1, 0), {2, 1}}) {
    ASSERT_EQ(confirmations.size(), confirmation_count);
    EXPECT_EQ(count_replies(), reply_count);
    confirmations.back().deliver();
    run_for(5ms);
  }
  EXPECT_EQ(confirmations.size(), 2);
  EXPECT_EQ(count_replies(), 3);
}

}  // namespace
}  // namespace caldera
