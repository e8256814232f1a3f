#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

using nbd::Command;
using simulation::InterceptedMessage;

class LateLeaseMessagesTest : public GatewayFixture {
 protected:
  using Predicate = std::function<bool(const InterceptedMessage&)>;

  struct HeldMessage {
    Predicate predicate;
    std::optional<InterceptedMessage> message;
  };

  static Predicate match_request(uint16_t method_id) {
    return
        [=](const auto& message) { return message.is_request && message.method_id == method_id; };
  }

  static bool is_draining_error(const InterceptedMessage& message) {
    return message.error && message.error->message.contains("not yet released");
  }

  // Withholds the next message of gateway-0 that matches `predicate`.
  HeldMessage& hold_message(Predicate predicate) {
    if (!interceptor_) {
      interceptor_.emplace(*cluster, [this](InterceptedMessage message) {
        for (HeldMessage& held : held_messages_) {
          if (message.client_host == "gateway-0" && !held.message && held.predicate(message)) {
            held.message = std::move(message);
            return;
          }
        }
        message.deliver();
      });
    }
    return held_messages_.emplace_back(std::move(predicate));
  }

  const InterceptedMessage& wait_for_message(const HeldMessage& held) {
    cluster->run_until([&] { return held.message.has_value(); }, 10s);
    return held.message.value();
  }

  void force_attach(const std::string& gateway) {
    const auto attachments = run(management::attach_volumes(
        cluster->make_context(), {kVolume}, {.gateway = gateway, .is_forced = true}));
    volume_uri = nbd::parse_uri(attachments.value().front().uri).value();
  }

  nbd::Uri get_member_uri(size_t index) {
    return {get_process(NodeRole::kGateway, index).get_address(nbd::kDefaultPort),
            volume_uri.export_name};
  }

  // Returns a connection to gateway-0, whose first attempt to open the volume is `first_open`.
  nbd::Client& start_group() {
    start_cluster({.gateway = {.group = {"group", "client:10809"}}});
    force_attach("group");
    const HeldMessage& held = hold_message(match_request(methods::kOpenAttachment.id));
    nbd::Client& client = connect(get_member_uri(0));
    first_open = wait_for_message(held);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    return client;
  }

  // gateway-1 takes the volume from the paused gateway-0, writes 'c' to block 0, and stops.
  void write_through_successor() {
    EXPECT_TRUE(write_block(connect(get_member_uri(1)), 0, 'c'));
    simulation::Node& successor = cluster->get_node(NodeRole::kGateway, 1);
    successor.may_exit = true;
    successor.termination_requested.notify_all();
    run_for(500ms);
  }

  void expect_closed_connection(const Reply& reply) {
    run_for(500ms);
    get_process(NodeRole::kGateway).resume();
    EXPECT_TRUE(has_error(wait_for_reply(reply), ErrorCode::kUnavailable));
    EXPECT_EQ(read_block(connect(get_member_uri(0)), 0).front(), 'c');
  }

  InterceptedMessage first_open;

 private:
  std::deque<HeldMessage> held_messages_;
  std::optional<simulation::MessageInterceptor> interceptor_;
};

TEST_F(LateLeaseMessagesTest, ALateOpenDoesNotLetAReplacedHolderWrite) {
  nbd::Client& client = start_group();
  get_process(NodeRole::kGateway).pause();
  const Reply& reply = start_request(client, Command::kWrite, 0, kBlockSize, 'b');
  write_through_successor();
  first_open.deliver();
  expect_closed_connection(reply);
}

TEST_F(LateLeaseMessagesTest, ALateOpenDoesNotLetAReplacedHolderAcknowledgeALostCommit) {
  nbd::Client& client = start_group();
  const HeldMessage& commit = hold_message(match_request(methods::kCommit.id));
  const Reply& reply = start_request(client, Command::kWrite, kBlockSize, kBlockSize, 'b');
  wait_for_message(commit);
  get_process(NodeRole::kGateway).pause();
  write_through_successor();
  first_open.deliver();
  expect_closed_connection(reply);
}

TEST_F(LateLeaseMessagesTest, ALateOpenDoesNotFenceAHolderBetweenTwoLeases) {
  start_cluster({.gateway = {.idle_volume_timeout = 20ms}});
  const HeldMessage& open = hold_message(match_request(methods::kOpenAttachment.id));
  Process& process = cluster->get_client();
  auto probe = run(nbd::Client::connect(process.get_runtime().network, volume_uri)).value();
  process.execute([&] { probe = nullptr; });
  run_for(100ms);
  ASSERT_EQ(get_counter("log.volume_closed"), 1);

  nbd::Client& client = connect(volume_uri);
  const HeldMessage& resume = hold_message(match_request(methods::kOpenAttachment.id));
  ASSERT_TRUE(run(management::set_volume_limits(cluster->make_context(), kVolume, {.iops = 1000})));
  wait_for_message(resume);
  wait_for_message(open).deliver();
  EXPECT_TRUE(write_block(client, 0, 'a'));
}

TEST_F(LateLeaseMessagesTest, ALateReleaseDoesNotEndALeaseThatIsServed) {
  // With this budget, each renewal lists the lease for a destage.
  start_cluster({.worker_count = 0,
                 .metadata = {.initial_shard_count = 1,
                              .shard = {.lease_duration = 4s, .tail_entry_budget = 1}},
                 .gateway = {.group = {"group", "client:10809"}}});
  force_attach("group");
  ASSERT_TRUE(wait_for_reply(
      start_request(connect(get_member_uri(1)), Command::kWrite, 0, 2 * kBlockSize, 'a')));
  get_process(NodeRole::kGateway, 1).pause();
  const Simulator& simulator = cluster->get_simulator();
  const Instant expiry_time = simulator.get_time() + 4s;
  ASSERT_TRUE(run(management::move_volumes(cluster->make_context(), {kVolume}, "gateway-0")));

  // gateway-0 repeats its open until the lease of gateway-1 has expired.
  Process& process = cluster->get_client();
  auto& client = process.create<std::optional<Result<std::unique_ptr<nbd::Client>>>>();
  process.spawn(
      store_result(nbd::Client::connect(process.get_runtime().network, get_member_uri(0)), client));
  const HeldMessage& open = hold_message([](const InterceptedMessage& message) {
    if (!match_request(methods::kOpenAttachment.id)(message)) {
      return false;
    }
    const auto body = simulation::parse_message<proto::OpenAttachmentRequest>(message.request_body);
    return !body.has_last_epoch() || body.last_epoch() == 1;
  });
  run_for(expiry_time - 500ms - simulator.get_time());
  const InterceptedMessage& busy_response = wait_for_message(hold_message(is_draining_error));
  run_for(expiry_time + 100ms - simulator.get_time());

  // The late open obtains a lease, which a renewal lists between two attempts of the volume.
  wait_for_message(open).deliver();
  run_for(10ms);
  const InterceptedMessage& renewal = wait_for_message(hold_message([](const auto& message) {
    return !message.is_request && message.method_id == methods::kRenewSession.id;
  }));
  busy_response.deliver();
  run_for(5ms);
  renewal.deliver();
  const auto& release = wait_for_message(hold_message(match_request(methods::kReleaseLease.id)));
  run_for(500ms);
  release.deliver();
  run_for(500ms);
  ASSERT_EQ(read_block(*client.value().value(), 0).front(), 'a');

  get_process(NodeRole::kGateway, 1).resume();
  force_attach("gateway-1");
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  EXPECT_FALSE(
      wait_for_reply(start_request(*client.value().value(), Command::kRead, 0, kBlockSize)));
}

}  // namespace
}  // namespace caldera
