#include "cluster/fault_fixture.h"
#include "protocol/storage_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera {
namespace {

// A gateway with 100 idle volumes, whose destages take over twice kPutDelay. All durations are
// simulated.
class BackpressureTest : public FaultFixture {
 protected:
  static constexpr Duration kPutDelay = 100ms;
  static constexpr uint64_t kVolumeSize = 64 * kMiB;

  // Sequential writes at a queue depth of 1.
  struct Writer {
    nbd::Client* client = nullptr;
    uint32_t length = kBlockSize;
    Duration pause{};
    uint64_t written_bytes = 0;
    Duration max_latency{};
  };

  void SetUp() override {
    start_cluster({.disk = {.size = 256 * kMiB}, .gateway = {.write_buffer_size = 16 * kMiB}});
    for (nbd::Client* client : connect_new_volumes("idle-", 100, kMiB)) {
      ASSERT_TRUE(write_block(*client, 0, 'a'));
    }
    interceptor.emplace(*cluster, [this](simulation::InterceptedMessage message) {
      if (message.is_request && message.method_id == methods::kPut.id) {
        cluster->get_client().spawn(deliver_late(std::move(message.deliver)));
      } else {
        message.deliver();
      }
    });
  }

  void TearDown() override {
    interceptor.reset();
    FaultFixture::TearDown();
  }

  Writer create_writer(const std::string& prefix, uint32_t length, Duration pause) {
    nbd::Client& client = *connect_new_volumes(prefix, 1, kVolumeSize).front();
    EXPECT_TRUE(write_block(client, 0, 'a'));
    return {.client = &client, .length = length, .pause = pause};
  }

  static Task<> deliver_late(std::function<void()> deliver) {
    co_await sleep_for(kPutDelay);
    deliver();
  }

  static Task<> send_writes(Writer& writer, Instant end_time) {
    writer.max_latency = {};
    while (get_time() < end_time) {
      const Instant start_time = get_time();
      EXPECT_TRUE(co_await writer.client->call(nbd::Command::kWrite,
                                               writer.written_bytes % kVolumeSize, writer.length,
                                               Buffer::allocate_zeroed(writer.length)));
      writer.written_bytes += writer.length;
      writer.max_latency = std::max(writer.max_latency, get_time() - start_time);
      co_await sleep_until(start_time + writer.pause);
    }
  }

  static Task<> run_writers(std::span<Writer> writers, Duration duration) {
    TaskScope tasks;
    for (Writer& writer : writers) {
      tasks.spawn(send_writes(writer, get_time() + duration));
    }
    co_await tasks.join();
  }

  std::optional<simulation::MessageInterceptor> interceptor;
};

TEST_F(BackpressureTest, BusyVolumeSlowsDownWithoutStoppingOrDelayingAnother) {
  std::array writers{create_writer("busy-", 128 * kKiB, 0s),
                     create_writer("quiet-", kBlockSize, 10ms)};
  run(run_writers(writers, 4s));

  EXPECT_GT(writers[0].written_bytes, 32 * kMiB);
  EXPECT_GT(writers[0].max_latency, kPutDelay / 10);
  EXPECT_LT(writers[0].max_latency, kPutDelay);
  EXPECT_LT(writers[1].max_latency, kPutDelay / 10);
}

TEST_F(BackpressureTest, DestagesStartEarlyEnoughForASteadyLoad) {
  std::array writers{create_writer("first-", 128 * kKiB, 8ms),
                     create_writer("second-", 128 * kKiB, 8ms)};
  run(run_writers(writers, 2s));
  run(run_writers(writers, 2s));

  for (const Writer& writer : writers) {
    EXPECT_LT(writer.max_latency, kPutDelay / 10);
  }
}

}  // namespace
}  // namespace caldera
