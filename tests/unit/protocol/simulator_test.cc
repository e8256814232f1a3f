#include "support/simulator.h"

#include <gtest/gtest.h>

#include <set>

namespace caldera {
namespace {

class EchoServer {
 public:
  explicit EchoServer(Runtime runtime)
      : listener_(runtime.network.listen({.port = Process::kDefaultPort}).value()) {
    tasks_.spawn(accept_connections(runtime.network));
  }

 private:
  Task<> accept_connections(Network& network) {
    while (auto stream = co_await listener_->accept()) {
      DetachedStream detached = (co_await (*stream)->detach()).value();
      tasks_.spawn(echo_bytes(detached(network)));
    }
  }

  static Task<> echo_bytes(std::unique_ptr<Stream> stream) {
    const Buffer buffer = Buffer::allocate(64 * kKiB);
    while (const Result<size_t> length = stream->read_available(buffer.get_bytes())) {
      stream->write(Buffer::copy_from(buffer.get_bytes().first(*length)));
      co_await stream->wait_readable();
    }
  }

  std::unique_ptr<Listener> listener_;
  TaskScope tasks_;
};

struct EchoSimulation {
  explicit EchoSimulation(uint64_t seed) : simulator(seed) {
    server.start([](Runtime runtime) { return std::make_unique<EchoServer>(runtime); });
    stream = client.run(client.get_runtime().network.connect(server.get_address())).value();
  }

  // Sends `size` bytes, and stores the outcome of reading them back in `result`.
  void start_echo(size_t size) {
    sent = simulator.get_random().draw_buffer(size);
    received = Buffer::allocate(size);
    client.execute([this] { stream->write(sent); });
    client.spawn(store_result(stream->read_exactly(received.get_bytes()), result));
  }

  bool wait_for_result() {
    return simulator.run_until([&] { return result.has_value(); });
  }

  Simulator simulator;
  Process& server = simulator.add_process("server");
  Process& client = simulator.add_process("client");
  std::unique_ptr<Stream> stream;
  Buffer sent;
  Buffer received;
  std::optional<Status> result;
};

Instant get_echo_end_time(uint64_t seed) {
  EchoSimulation echo(seed);
  echo.start_echo(3 * kMiB);
  EXPECT_GT(echo.stream->get_queued_bytes(), 0);
  EXPECT_TRUE(echo.wait_for_result());
  EXPECT_TRUE(to_string_view(echo.sent.get_bytes()) == to_string_view(echo.received.get_bytes()));
  return echo.simulator.get_time();
}

TEST(SimulatorTest, RunDependsOnlyOnTheSeed) {
  EXPECT_EQ(get_echo_end_time(1), get_echo_end_time(1));
  EXPECT_NE(get_echo_end_time(1), get_echo_end_time(2));
}

TEST(SimulatorTest, BlockedLinkStallsUntilHealed) {
  EchoSimulation echo(1);
  echo.simulator.get_links().block_link("server", "client");
  echo.start_echo(100);
  EXPECT_FALSE(echo.wait_for_result());
  echo.simulator.get_links().heal();
  ASSERT_TRUE(echo.wait_for_result());
  EXPECT_TRUE(*echo.result);
}

TEST(SimulatorTest, PausedProcessAnswersAfterResume) {
  EchoSimulation echo(1);
  echo.server.pause();
  echo.start_echo(100);
  EXPECT_FALSE(echo.wait_for_result());
  echo.server.resume();
  EXPECT_TRUE(echo.wait_for_result());
}

TEST(SimulatorTest, CrashEndsConnectionsAndRefusesNewOnes) {
  EchoSimulation echo(1);
  echo.server.crash();
  echo.start_echo(100);
  ASSERT_TRUE(echo.wait_for_result());
  EXPECT_TRUE(has_error(*echo.result, ErrorCode::kUnavailable));
  EXPECT_FALSE(
      echo.client.run(echo.client.get_runtime().network.connect(echo.server.get_address())));
}

TEST(SimulatorTest, PowerLossIsSilentUntilRestart) {
  EchoSimulation echo(1);
  echo.server.lose_power();
  echo.start_echo(100);
  EXPECT_FALSE(echo.wait_for_result());
  echo.server.restart();
  ASSERT_TRUE(echo.wait_for_result());
  EXPECT_TRUE(has_error(*echo.result, ErrorCode::kUnavailable));
}

TEST(SimulatedDiskTest, PowerLossAffectsOnlyVolatileWrites) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulator simulator(seed);
    Process& process = simulator.add_process("node");
    SimulatedDisk& disk = process.add_disk();
    const std::string page(kIoAlignment, 'x');
    const Buffer data = Buffer::copy_from(to_bytes(page));
    ASSERT_TRUE(process.run(disk.write(0, {data}, Disk::Durability::kVolatile)));
    ASSERT_TRUE(process.run(disk.sync()));
    ASSERT_TRUE(process.run(disk.write(2 * page.size(), {data}, Disk::Durability::kVolatile)));
    ASSERT_TRUE(process.run(disk.write(page.size(), {data}, Disk::Durability::kDurable)));
    process.lose_power();
    process.restart();
    const Buffer content = process.run(disk.read(0, 3 * page.size())).value();
    const std::string_view text = to_string_view(content.get_bytes());
    EXPECT_TRUE(text.starts_with(page + page));
    outcomes.emplace(text.substr(2 * page.size()));
  }
  EXPECT_TRUE(outcomes.contains(std::string(kIoAlignment, 'x')));
  EXPECT_TRUE(outcomes.contains(std::string(kIoAlignment, '\0')));
  EXPECT_GT(outcomes.size(), 2);
}

TEST(SimulatedDiskTest, WritesFailFromTheInjectedFailureUntilRestart) {
  Simulator simulator(1);
  Process& process = simulator.add_process("node");
  SimulatedDisk& disk = process.add_disk();
  disk.fail_next_write();
  EXPECT_FALSE(process.run(disk.sync()));
  EXPECT_FALSE(process.run(disk.sync()));
  process.restart();
  EXPECT_TRUE(process.run(disk.sync()));
}

}  // namespace
}  // namespace caldera
