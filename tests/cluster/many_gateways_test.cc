// Many gateways that write faster than compaction frees space.
#include <gtest/gtest-spi.h>

#include <string>
#include <vector>

#include "base/counters.h"
#include "fault_fixture.h"
#include "management/attachments.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"

namespace caldera {
namespace {

constexpr uint32_t kGatewayCount = 20;
constexpr uint64_t kVolumeSize = 12 * kMiB;
constexpr uint32_t kOverwriteSize = 16 * kKiB;
constexpr size_t kQueueDepth = 64;

class ManyGatewaysTest : public FaultFixture {
 protected:
  void start_with_full_volumes(Duration initial_delay = 3s) {
    start_cluster({.storage_node_count = 20,
                   .rack_count = 20,
                   .gateway_count = kGatewayCount,
                   .disk = {.size = 32 * kMiB}});
    // The first view of a new cluster lacks the gateways that register later.
    run_for(initial_delay);
    for (uint32_t index = 0; index < kGatewayCount; ++index) {
      const std::string name = "volume-" + std::to_string(index);
      ASSERT_TRUE(run(management::create_volumes(cluster->make_context(), {name}, kVolumeSize)));
      const auto attachments = run(management::attach_volumes(
          cluster->make_context(), {name},
          {.gateway = get_process(NodeRole::kGateway, index).get_name()}));
      clients.push_back(&connect(nbd::parse_uri(attachments.value().front().uri).value()));
      ASSERT_TRUE(is_answered(*clients.back(), nbd::Command::kWrite, 0, kVolumeSize));
    }
  }

  Task<> send_overwrites(nbd::Client& client, Instant end_time) {
    while (get_time() < end_time) {
      const uint64_t offset = random.draw_below(kVolumeSize / kOverwriteSize) * kOverwriteSize;
      const Result<Buffer> result = co_await client.call(
          nbd::Command::kWrite, offset, kOverwriteSize, Buffer::allocate_zeroed(kOverwriteSize));
      if (!result) {
        EXPECT_TRUE(may_get_enospc && has_error(result, ErrorCode::kNoSpace))
            << result.error().message;
        ++failed_write_count;
        co_return;
      }
      written_bytes += kOverwriteSize;
    }
  }

  Task<> run_load(Duration duration) {
    TaskScope writers;
    for (nbd::Client* client : clients) {
      for (size_t index = 0; index < kQueueDepth; ++index) {
        writers.spawn(send_overwrites(*client, get_time() + duration));
      }
    }
    co_await writers.join();
  }

  std::vector<nbd::Client*> clients;
  uint64_t written_bytes = 0;
  uint64_t failed_write_count = 0;
  bool may_get_enospc = false;
  SeededRandom random{1};
};

TEST_F(ManyGatewaysTest, OverloadDoesNotFillTheDisksWithRejectedAttempts) {
  ASSERT_NO_FATAL_FAILURE(start_with_full_volumes());
  const uint64_t initial_bytes = read_counters()["journal_resent_bytes"];

  run(run_load(20s));

  const uint64_t resent_bytes = read_counters()["journal_resent_bytes"] - initial_bytes;
  EXPECT_GT(written_bytes, kGatewayCount * kVolumeSize / 2);
  EXPECT_LT(resent_bytes, written_bytes);
}

class NewClusterOverload : public ManyGatewaysTest {
 public:
  uint64_t count_failed_writes(Duration initial_delay) {
    start_with_full_volumes(initial_delay);
    may_get_enospc = true;
    run(run_load(20s));
    TearDown();
    return failed_write_count;
  }

 private:
  void TestBody() override {}
};

// A known issue: the gateways of a new cluster take their shares from a view that lacks the others.
// About 3 of 4 schedules show it, so the test tries several.
TEST(ManyGatewaysStartTest, OverloadOfANewClusterCausesNoEnospc) {
  uint64_t failed_write_count = 0;
  for (Duration delay = 0ms; delay < 5ms && failed_write_count == 0; delay += 1ms) {
    ASSERT_NO_FATAL_FAILURE(failed_write_count = NewClusterOverload().count_failed_writes(delay));
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_write_count, 0), "failed_write_count");
}

// An equal share is a sixteenth of what the cluster may write.
TEST_F(ManyGatewaysTest, LoneWriterUsesTheSharesOfIdleGateways) {
  ASSERT_NO_FATAL_FAILURE(start_with_full_volumes());
  run_for(10s);
  const uint64_t writable_bytes = get_status().writable_bytes;
  clients.resize(1);

  run(run_load(12s));

  EXPECT_GT(written_bytes, writable_bytes / 4);
}

// A known issue: a gateway gets more than an equal share only after two heartbeats.
TEST_F(ManyGatewaysTest, BurstOfALoneWriterStartsAtItsFullRate) {
  ASSERT_NO_FATAL_FAILURE(start_with_full_volumes());
  run_for(10s);
  const uint64_t writable_bytes = get_status().writable_bytes;
  clients.resize(1);

  run(run_load(1s));

  // The test above requires a quarter in 12 s.
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(written_bytes, writable_bytes / 4 / 12), "written_bytes");
}

}  // namespace
}  // namespace caldera
