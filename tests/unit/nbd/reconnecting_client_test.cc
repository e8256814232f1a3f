#include "nbd/reconnecting_client.h"

#include <gtest/gtest.h>

#include "nbd/server.h"
#include "support/simulator.h"
#include "unit/nbd/memory_device.h"

namespace caldera::nbd {
namespace {

struct ServerState {
  MemoryDisk disk{kMiB};
  std::optional<ErrorCode> refusal;
  size_t connection_count = 0;
};

class Server {
 public:
  Server(Network& network, const Address& address, ServerState& state)
      : state_(state), listener_(network.listen(address).value()) {
    tasks_.spawn(accept_clients());
  }

 private:
  Task<> accept_clients() {
    while (auto stream = co_await listener_->accept()) {
      tasks_.spawn(serve_client(*std::move(stream)));
    }
  }

  Task<> serve_client(std::unique_ptr<Stream> stream) {
    if (const auto handshake = co_await begin_handshake(*stream)) {
      std::ignore = co_await serve_connection(
          *stream, *handshake, [this](const std::string&) { return open_device(); }, {});
    }
  }

  Task<Result<std::unique_ptr<BlockDevice>>> open_device() {
    ++state_.connection_count;
    if (state_.refusal) {
      co_return make_error(*state_.refusal, "injected refusal");
    }
    co_return std::make_unique<MemoryDevice>(state_.disk);
  }

  ServerState& state_;
  std::unique_ptr<Listener> listener_;
  TaskScope tasks_;
};

class ReconnectingClientTest : public testing::Test {
 protected:
  void connect_client(std::optional<Duration> reconnection_timeout = {}) {
    server.start([&](Runtime runtime) {
      return std::make_unique<Server>(runtime.network, server.get_address(), state);
    });
    client = user.create<std::unique_ptr<ReconnectingClient>>(
                     user.run(ReconnectingClient::connect(user.get_runtime().network,
                                                          {server.get_address()}, {},
                                                          {1min, reconnection_timeout}))
                         .value())
                 .get();
  }

  // Returns when the server has received the write, and has not applied it.
  void start_write(Duration latency = 1s) {
    state.disk.latency = latency;
    result.reset();
    user.spawn(store_result(
        client->call(Command::kWrite, 0, 4, Buffer::copy_from(to_bytes("data"))), result));
    simulator.run_for(100ms);
  }

  // Returns when a write of one block's length has got ENOSPC, and awaits its retry.
  void start_write_without_space(uint64_t offset) {
    state.disk.injected_error = ErrorCode::kNoSpace;
    result.reset();
    const Buffer data = Buffer::copy_from(to_bytes(std::string(kPreferredBlockSize, 'w')));
    user.spawn(store_result(client->call(Command::kWrite, offset, kPreferredBlockSize, data,
                                         []() -> Task<> { co_await sleep_for(1s); }),
                            result));
    EXPECT_FALSE(wait_for_result(100ms));
    state.disk.injected_error.reset();
  }

  bool wait_for_result(Duration timeout) {
    return simulator.run_until([&] { return result.has_value(); }, timeout);
  }

  void expect_write_succeeds(Duration timeout) {
    ASSERT_TRUE(wait_for_result(timeout));
    EXPECT_TRUE(result->has_value());
    EXPECT_TRUE(state.disk.contents.starts_with("data"));
  }

  ServerState state;
  std::optional<Result<Buffer>> result;
  Simulator simulator{1};
  Process& server = simulator.add_process("server");
  Process& user = simulator.add_process("user");
  ReconnectingClient* client = nullptr;
};

TEST_F(ReconnectingClientTest, ResendsSoonAfterALongPowerLoss) {
  connect_client();
  start_write();
  server.lose_power();
  EXPECT_FALSE(wait_for_result(3h));
  server.restart();
  expect_write_succeeds(10s);
}

TEST_F(ReconnectingClientTest, ReplacesTheConnectionToAFrozenServer) {
  connect_client();
  start_write();
  server.pause();
  simulator.run_for(13s);
  server.resume();
  expect_write_succeeds(10s);
  EXPECT_EQ(state.connection_count, 2);
}

TEST_F(ReconnectingClientTest, ToleratesRepeatedSilenceOfARateLimit) {
  connect_client();
  for (int index = 0; index < 5; ++index) {
    start_write();
    server.pause();
    simulator.run_for(32s);
    server.resume();
    expect_write_succeeds(10s);
  }
  EXPECT_EQ(state.connection_count, 3);
}

TEST_F(ReconnectingClientTest, KeepsTheConnectionWhileTheServerAnswersProbes) {
  connect_client();
  simulator.run_for(10min);
  start_write(10min);
  expect_write_succeeds(11min);
  EXPECT_EQ(state.connection_count, 1);
}

TEST_F(ReconnectingClientTest, RetriesARefusalUnlessTheExportIsRevoked) {
  connect_client();
  start_write();
  state.refusal = ErrorCode::kTimeout;
  server.restart();
  EXPECT_FALSE(wait_for_result(1min));
  EXPECT_LT(state.connection_count, 70);
  state.refusal = ErrorCode::kFenced;
  ASSERT_TRUE(wait_for_result(5s));
  EXPECT_TRUE(has_error(*result, ErrorCode::kIo));  // The server may have applied it.
  start_write();
  ASSERT_TRUE(wait_for_result(5s));
  EXPECT_TRUE(has_error(*result, ErrorCode::kPermissionDenied));
}

TEST_F(ReconnectingClientTest, RefusalAfterEnospcIsEioOnlyIfAPartMayHaveBeenApplied) {
  connect_client();
  for (const uint64_t offset : {0, 512}) {
    start_write_without_space(offset);
    state.disk.injected_error = ErrorCode::kPermissionDenied;
    ASSERT_TRUE(wait_for_result(2s));
    EXPECT_TRUE(has_error(*result, offset == 0 ? ErrorCode::kPermissionDenied : ErrorCode::kIo));
  }
}

TEST_F(ReconnectingClientTest, DiscardOvertakesAWriteWithoutSpaceOnlyIfNoPartWasApplied) {
  connect_client();
  for (const uint64_t offset : {0, 512}) {
    start_write_without_space(offset);
    ASSERT_TRUE(user.run(client->call(Command::kWriteZeroes, 0, kPreferredBlockSize)));
    ASSERT_TRUE(wait_for_result(2s));
    EXPECT_TRUE(result->has_value());
    EXPECT_EQ(state.disk.contents[offset], offset == 0 ? 'w' : '\0');
  }
}

TEST_F(ReconnectingClientTest, FailsAfterTheReconnectionTimeout) {
  connect_client(30s);
  start_write();
  server.lose_power();
  ASSERT_TRUE(wait_for_result(1min));
  EXPECT_TRUE(has_error(*result, ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace caldera::nbd
