// Channel, Call and Responder on the simulated network.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulator.h"
#include "unit/rpc/test_methods.h"

namespace caldera::rpc {
namespace {

using testing::ElementsAre;

constexpr RawMethod kEchoBytes{100};
constexpr RawMethod kDeferReply{101};

struct RecordingCall : Call {
  void handle_reply(const Result<IncomingMessage>& reply) override {
    if (reply) {
      bodies.emplace_back(to_string_view(reply->body));
      payload = reply->retain_payload();
    } else {
      error_codes.push_back(reply.error().code);
    }
    if (next_action) {
      std::exchange(next_action, nullptr)();
    }
  }

  Buffer allocate_payload(size_t /*size*/) override { return destination; }

  std::vector<std::string> bodies;
  std::vector<ErrorCode> error_codes;
  Buffer payload;
  Buffer destination;
  std::function<void()> next_action;
};

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    node.start([this](Runtime runtime) {
      auto server = std::make_unique<Server>(runtime);
      server->handle(
          kEchoBytes,
          [](const IncomingMessage& request, Responder responder) {
            const Buffer payload = request.retain_payload();
            responder.send_response({.body = request.body, .payload = {&payload, 1}});
          },
          [this](size_t /*body_size*/, size_t /*payload_size*/) { return server_destination; });
      server->handle(kDeferReply, [this](const IncomingMessage& /*request*/, Responder responder) {
        responders.push_back(std::move(responder));
      });
      EXPECT_TRUE(server->listen(node.get_address()));
      return server;
    });
  }

  void run_call(Call& target, RawMethod method, const OutgoingMessage& request = {},
                Duration timeout = 1min) {
    user.execute([&] { channel.start_call(target, method, request, timeout); });
    EXPECT_TRUE(target.is_pending());
    simulator.run_for(100ms);
  }

  void send_response(size_t index, std::string_view body) {
    node.execute([&] { responders.at(index).send_response({.body = to_bytes(body)}); });
    simulator.run_for(100ms);
  }

  std::vector<Responder> responders;
  Buffer server_destination;
  RecordingCall call;
  Simulator simulator{1};
  Process& node = simulator.add_process("node");
  Process& user = simulator.add_process("user");
  Client& client = user.create<Client>(user.get_runtime());
  Channel channel{client, node.get_address()};
};

TEST_F(ChannelTest, TransfersMessagesAroundTheSizeOfTheReceiveBuffer) {
  constexpr size_t kLimit = Stream::kMaxPeekSize;
  for (const size_t body_size : {0UL, 1UL, kLimit, kLimit + 1}) {
    for (const size_t payload_size : {0UL, 1UL, kLimit - 1, kLimit, kLimit + 1}) {
      const std::string body(body_size, 'b');
      const Buffer payload = make_pattern(payload_size);
      run_call(call, kEchoBytes, {.body = to_bytes(body), .payload = {&payload, 1}});
      EXPECT_THAT(std::exchange(call.bodies, {}), ElementsAre(body));
      EXPECT_TRUE(has_equal_bytes(call.payload, payload));
      EXPECT_FALSE(payload.is_shared());
    }
  }
}

TEST_F(ChannelTest, PayloadsArriveInTheBuffersOfTheReceivers) {
  const Buffer payload = make_pattern(40 * kKiB);
  server_destination = Buffer::allocate_zeroed(payload.size());
  call.destination = Buffer::allocate_zeroed(payload.size());
  run_call(call, kEchoBytes, {.payload = {&payload, 1}});
  EXPECT_TRUE(has_equal_bytes(server_destination, payload));
  EXPECT_TRUE(has_equal_bytes(call.destination, payload));
}

TEST_F(ChannelTest, RestartedCallIgnoresTheReplyToItsCancelledRequest) {
  run_call(call, kDeferReply);
  call.cancel();
  run_call(call, kDeferReply);
  send_response(0, "old");
  send_response(1, "new");
  EXPECT_THAT(call.bodies, ElementsAre("new"));
}

TEST_F(ChannelTest, EachCallHasItsOwnTimeout) {
  RecordingCall short_call;
  run_call(call, kDeferReply, {}, 3s);
  run_call(short_call, kDeferReply, {}, 1s);
  simulator.run_for(1s);
  EXPECT_THAT(short_call.error_codes, ElementsAre(ErrorCode::kTimeout));
  EXPECT_TRUE(call.is_pending());
  simulator.run_for(2s);
  EXPECT_THAT(call.error_codes, ElementsAre(ErrorCode::kTimeout));
}

TEST_F(ChannelTest, ReplyHandlerRestartsOrDestroysItsCall) {
  call.next_action = [&] { channel.start_call(call, kEchoBytes, {.body = to_bytes("retry")}); };
  run_call(call, kDeferReply, {}, 10ms);
  EXPECT_THAT(call.error_codes, ElementsAre(ErrorCode::kTimeout));
  EXPECT_THAT(call.bodies, ElementsAre("retry"));

  for (const RawMethod method : {kEchoBytes, kDeferReply}) {
    auto owned_call = std::make_unique<RecordingCall>();
    owned_call->next_action = [&] { owned_call = nullptr; };
    run_call(*owned_call, method, {}, 10ms);
    EXPECT_EQ(owned_call, nullptr);
  }
}

TEST_F(ChannelTest, ReconnectsAndResponderOutlivesItsServer) {
  const Buffer payload = make_pattern(64 * kKiB);
  run_call(call, kDeferReply, {.payload = {&payload, 1}});
  node.restart();
  send_response(0, "lost");
  EXPECT_THAT(call.error_codes, ElementsAre(ErrorCode::kUnavailable));
  run_call(call, kEchoBytes, {.body = to_bytes("again")});
  EXPECT_THAT(call.bodies, ElementsAre("again"));
}

TEST_F(ChannelTest, DeferredRequestLeavesAtItsDeadlineOrWithTheNextOne) {
  run_call(call, kEchoBytes);
  const auto send_deferred_request = [&] {
    user.execute([&] { channel.notify(kDeferReply, {.send_deadline = get_time() + 1s}); });
    simulator.run_for(600ms);
  };
  send_deferred_request();
  EXPECT_EQ(responders.size(), 0);
  simulator.run_for(600ms);
  EXPECT_EQ(responders.size(), 1);

  simulator.run_for(1s);
  send_deferred_request();
  run_call(call, kEchoBytes);
  EXPECT_EQ(responders.size(), 2);
}

}  // namespace
}  // namespace caldera::rpc
