// Client and Server on the simulated network.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "rpc/builtin_methods.h"
#include "rpc/frame.h"
#include "support/simulator.h"
#include "unit/rpc/test_methods.h"

namespace caldera::rpc {
namespace {

using Response = Result<Received<Message>>;

class RpcTest : public testing::Test {
 protected:
  void start_server(ServerOptions options = {}) {
    node.start([this, options](Runtime runtime) {
      auto server = std::make_unique<Server>(runtime, options);
      server->handle(kEcho, echo_request);
      server->handle(kSleep, [this](Message request) { return sleep_then_count(request); });
      server->handle(kFail, [](Message) -> Task<Result<Message>> {
        co_return std::unexpected(Error{ErrorCode::kNotLeader, "not the leader", "other:7000"});
      });
      server->handle(kRecord, [this](Received<Message> request) {
        started_codes.push_back(request.body.code());
      });
      EXPECT_TRUE(server->listen(node.get_address()));
      return server;
    });
  }

  Task<Result<Message>> sleep_then_count(Message request) {
    started_codes.push_back(request.code());
    co_await sleep_for(request.code() * 1ms);
    ++finished_count;
    co_return request;
  }

  Task<Response> start_call(Method<Message, Message> method, uint32_t code, size_t payload_size = 0,
                            Duration timeout = 5s) {
    co_return co_await client.call(node.get_address(), method, make_message(code),
                                   {make_pattern(payload_size)}, {.timeout = timeout});
  }

  Response call_echo() { return user.run(start_call(kEcho, 1)); }

  Task<Response> start_control_call() {
    co_return co_await client.call(node.get_address(), kEcho, Message(), {},
                                   {.timeout = 1min, .lane = Lane::kControl});
  }

  void spawn_call(Task<Response> call) {
    user.spawn(store_result(std::move(call), responses.emplace_back()));
  }

  void send_record(uint32_t code, size_t payload_size = 0) {
    user.execute([&] {
      client.notify(node.get_address(), kRecord, make_message(code), {make_pattern(payload_size)});
    });
  }

  std::vector<uint32_t> started_codes;
  int finished_count = 0;
  std::deque<std::optional<Response>> responses;
  Simulator simulator{1};
  Process& node = simulator.add_process("node");
  Process& user = simulator.add_process("user");
  Client& client = user.create<Client>(user.get_runtime());
};

TEST_F(RpcTest, TransfersBodyAndAlignedPayload) {
  start_server();
  for (const size_t size : {0UL, 1UL, 4 * kKiB, 3 * kMiB + 1}) {
    const Response response = user.run(start_call(kEcho, 42, size));
    ASSERT_TRUE(response);
    EXPECT_EQ(response->body.code(), 42);
    EXPECT_TRUE(has_equal_bytes(response->payload, make_pattern(size)));
    EXPECT_TRUE(size < kIoAlignment ||
                reinterpret_cast<uintptr_t>(response->payload.data()) % kIoAlignment == 0);
  }
}

TEST_F(RpcTest, TransfersErrors) {
  start_server();
  const Response response = user.run(start_call(kFail, 0));
  ASSERT_TRUE(has_error(response, ErrorCode::kNotLeader));
  EXPECT_EQ(response.error().message, "not the leader");
  EXPECT_EQ(response.error().detail, "other:7000");
  EXPECT_TRUE(has_error(user.run(start_call({999}, 0)), ErrorCode::kUnsupported));
}

TEST_F(RpcTest, ReportsCounters) {
  start_server();
  const auto response =
      user.run(client.call(node.get_address(), kGetCounters, proto::GetCountersRequest()));
  ASSERT_TRUE(response);
  EXPECT_TRUE(std::ranges::any_of(response->body.counters(), [](const auto& counter) {
    return counter.name() == "rpc_messages_received" && counter.value() > 0;
  }));
}

TEST_F(RpcTest, PreservesOrderOfCallsAndNotificationsUnderBackpressure) {
  start_server();
  std::vector<uint32_t> expected_codes(20);
  std::iota(expected_codes.begin(), expected_codes.end(), 0);
  for (const uint32_t code : expected_codes) {
    code % 2 == 0 ? spawn_call(start_call(kSleep, code, kMiB)) : send_record(code);
  }
  simulator.run_for(1s);
  EXPECT_EQ(started_codes, expected_codes);
}

TEST_F(RpcTest, DropsNotificationsWhenCongested) {
  start_server();
  for (uint32_t code = 0; code < 24; ++code) {
    send_record(code, kMiB);
  }
  simulator.run_for(1s);
  EXPECT_EQ(started_codes.size(), 16);
}

TEST_F(RpcTest, IgnoresResponseAfterTimeout) {
  start_server();
  EXPECT_TRUE(has_error(user.run(start_call(kSleep, 100, 0, 10ms)), ErrorCode::kTimeout));
  const Response response = user.run(start_call(kSleep, 200));
  ASSERT_TRUE(response);
  EXPECT_EQ(response->body.code(), 200);
}

TEST_F(RpcTest, DoesNotSendRequestThatWasCancelledWhileQueued) {
  start_server();
  EXPECT_TRUE(has_error(user.run(start_call(kSleep, 5, 0, 1us)), ErrorCode::kTimeout));
  EXPECT_TRUE(user.run(start_call(kSleep, 6)));
  EXPECT_THAT(started_codes, testing::ElementsAre(6));
}

TEST_F(RpcTest, LongPollOutlastsResponseAndIdleTimeouts) {
  start_server();
  EXPECT_TRUE(user.run(start_call(kSleep, 300'000, 0, 6min)));
}

TEST_F(RpcTest, HandlerFinishesAfterClientCrash) {
  start_server();
  spawn_call(start_call(kSleep, 500));
  simulator.run_for(100ms);
  user.crash();
  simulator.run_for(1s);
  EXPECT_EQ(finished_count, 1);
}

TEST_F(RpcTest, ServerDestructionCancelsHandlerAndRequestIsNotResent) {
  start_server();
  spawn_call(start_call(kSleep, 500));
  simulator.run_for(100ms);
  node.restart();
  simulator.run_for(1s);
  EXPECT_TRUE(has_error(*responses[0], ErrorCode::kUnavailable));
  EXPECT_EQ(started_codes.size(), 1);
  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, RefusedAddressFailsFastAndRecovers) {
  EXPECT_TRUE(has_error(call_echo(), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(call_echo(), ErrorCode::kUnavailable));
  EXPECT_LT(simulator.get_time(), Instant(5ms));
  start_server();
  simulator.run_for(30ms);
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, DetectsPartitionAndRecovers) {
  start_server();
  ASSERT_TRUE(call_echo());
  simulator.get_links().isolate_host("node");
  EXPECT_THAT(call_echo().error().message, testing::HasSubstr("no response"));
  EXPECT_THAT(call_echo().error().message, testing::HasSubstr("connect timeout"));
  EXPECT_LT(simulator.get_time(), Instant(3s));
  simulator.get_links().heal();
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, DetectsPartitionInsideAResponse) {
  start_server();
  spawn_call(start_call(kEcho, 1, 8 * kMiB, 1min));
  while (simulator.get_links().get_sent_bytes() < 10 * kMiB) {
    simulator.run_for(100us);
  }
  simulator.get_links().isolate_host("node");
  simulator.run_for(5s);
  ASSERT_TRUE(responses[0]);
  EXPECT_TRUE(has_error(*responses[0], ErrorCode::kUnavailable));
}

TEST_F(RpcTest, OnlyControlConnectionOutlastsAServerPause) {
  start_server();
  node.pause();
  spawn_call(start_control_call());
  spawn_call(start_call(kEcho, 1, 0, 1min));
  simulator.run_for(20s);
  node.resume();
  simulator.run_for(1s);
  EXPECT_TRUE(responses[0].value());
  EXPECT_TRUE(has_error(responses[1].value(), ErrorCode::kUnavailable));

  node.pause();
  EXPECT_TRUE(has_error(user.run(start_control_call()), ErrorCode::kUnavailable));
}

TEST_F(RpcTest, ForegroundRequestOvertakesWaitingControlRequests) {
  start_server();
  ASSERT_TRUE(user.run(start_control_call()));
  ASSERT_TRUE(call_echo());
  node.pause();
  user.execute(
      [&] { client.notify(node.get_address(), kRecord, make_message(2), {}, Lane::kControl); });
  simulator.run_for(10ms);
  send_record(1);
  simulator.run_for(10ms);
  node.resume();
  simulator.run_for(10ms);
  EXPECT_THAT(started_codes, testing::ElementsAre(1, 2));
}

TEST_F(RpcTest, ControlConnectionDetectsPartition) {
  start_server();
  ASSERT_TRUE(user.run(start_control_call()));
  simulator.get_links().isolate_host("node");
  EXPECT_TRUE(has_error(user.run(start_control_call()), ErrorCode::kUnavailable));
  EXPECT_LT(simulator.get_time(), Instant(2s));
}

TEST_F(RpcTest, RejectsRequestsAboveCountLimit) {
  start_server({.max_requests_per_connection = 1});
  spawn_call(start_call(kSleep, 1000));
  EXPECT_TRUE(has_error(user.run(start_call(kSleep, 1, 100 * kKiB)), ErrorCode::kOverloaded));
  simulator.run_for(2s);
  EXPECT_THAT(started_codes, testing::ElementsAre(1000));
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, ByteLimitDelaysLargeRequests) {
  start_server({.max_request_bytes = 100 * kKiB});
  spawn_call(start_call(kSleep, 1000, 80 * kKiB));
  spawn_call(start_call(kSleep, 1, 80 * kKiB));
  simulator.run_for(500ms);
  EXPECT_EQ(started_codes.size(), 1);
  simulator.run_for(1s);
  EXPECT_EQ(finished_count, 2);
}

TEST_F(RpcTest, LongHandlerAtByteLimitDoesNotStarveLaterRequests) {
  start_server({.max_request_bytes = 100 * kKiB});
  spawn_call(start_call(kSleep, 60'000, 80 * kKiB, 2min));
  spawn_call(start_call(kSleep, 1, 80 * kKiB));
  EXPECT_TRUE(call_echo());
  EXPECT_TRUE(has_error(*responses[1], ErrorCode::kOverloaded));
}

TEST_F(RpcTest, ResponseBacklogPausesAndResumesConnection) {
  start_server({.max_queued_response_bytes = kKiB});
  for (uint32_t code = 0; code < 8; ++code) {
    spawn_call(start_call(kEcho, code, 2 * kMiB));
  }
  simulator.run_for(2s);
  for (const std::optional<Response>& response : responses) {
    EXPECT_TRUE(response && *response);
  }
}

TEST_F(RpcTest, SilentConnectionLosesItsSlotAtHandshakeTimeout) {
  start_server({.max_connection_count = 1});
  auto& silent = user.create<Result<std::unique_ptr<Stream>>>(
      user.run(user.get_runtime().network.connect(node.get_address())));
  ASSERT_TRUE(silent);
  EXPECT_TRUE(has_error(call_echo(), ErrorCode::kUnavailable));
  simulator.run_for(6s);
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, SilentConnectionsDisplaceOnlyEachOther) {
  constexpr size_t kMaxConnectionCount = 100;
  start_server({.max_connection_count = kMaxConnectionCount});
  ASSERT_TRUE(call_echo());
  auto& streams = user.create<std::vector<std::unique_ptr<Stream>>>();
  for (size_t index = 0; index < 2 * kMaxConnectionCount; ++index) {
    streams.push_back(user.run(user.get_runtime().network.connect(node.get_address())).value());
  }
  Client& other = user.create<Client>(user.get_runtime());
  EXPECT_TRUE(user.run(other.call(node.get_address(), kEcho, Message())));
  EXPECT_TRUE(call_echo());
}

TEST_F(RpcTest, InputDuringAServerPausePostponesTheTimeout) {
  start_server();
  auto& stream = user.create<std::unique_ptr<Stream>>(
      user.run(user.get_runtime().network.connect(node.get_address())).value());
  const Buffer frame = Buffer::copy_from(to_bytes(encode_frame(
      {.method_id = kRecord.id, .newest_format_version = kNewestFormatVersion}, make_message(7))));
  const auto send_bytes = [&](size_t offset, size_t length) {
    user.execute([&] { stream->write(frame.get_slice(offset, length)); });
    simulator.run_for(1s);
  };
  send_bytes(0, sizeof(FrameHeader));
  node.pause();
  send_bytes(sizeof(FrameHeader), 1);
  simulator.run_for(ServerOptions().stall_timeout);
  node.resume();
  simulator.run_for(1s);
  send_bytes(sizeof(FrameHeader) + 1, 1);
  EXPECT_THAT(started_codes, testing::ElementsAre(7));
}

TEST_F(RpcTest, ClientClosesIdleConnection) {
  start_server({.max_connection_count = 1});
  ASSERT_TRUE(call_echo());
  simulator.run_for(70s);
  Client& other = user.create<Client>(user.get_runtime());
  EXPECT_TRUE(user.run(other.call(node.get_address(), kEcho, Message())));
}

}  // namespace
}  // namespace caldera::rpc
