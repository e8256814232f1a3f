// Writes while storage nodes are full, or nearly so.
#include <vector>

#include "base/counters.h"
#include "fault_fixture.h"

namespace caldera {
namespace {

const Duration kNoSpaceTimeout = GatewayOptions().no_space_timeout;

class FullNodesTest : public FaultFixture {
 protected:
  void start_nodes(uint32_t node_count, uint64_t disk_size) {
    start_cluster({.storage_node_count = node_count,
                   .rack_count = 11,
                   .gateway_count = 1,
                   .disk = {.size = disk_size}});
    client = connect_new_volumes("large-", 1, kGiB).front();
  }

  void fill_space(uint64_t max_size) {
    for (; filled_size < max_size; filled_size += kMiB) {
      const auto& reply =
          wait_for_reply(start_request(*client, nbd::Command::kWrite, filled_size, kMiB));
      if (!reply) {
        ASSERT_EQ(reply.error().code, ErrorCode::kNoSpace);
        return;
      }
    }
  }

  struct Load {
    nbd::Client* client = nullptr;
    uint64_t size = 0;  // Of the overwritten part of the volume.
    std::vector<uint32_t> lengths;
    size_t queue_depth = 1;
    Duration pause{};
    uint64_t written_bytes = 0;
    std::vector<Duration> latencies;
  };

  Task<> send_overwrites(Load& load, Instant end_time) {
    while (get_time() < end_time) {
      const Instant start_time = get_time();
      const uint32_t length = load.lengths[random.draw_below(load.lengths.size())];
      const Result<Buffer> result = co_await load.client->call(
          nbd::Command::kWrite, random.draw_below(load.size / length) * length, length,
          Buffer::allocate_zeroed(length));
      if (!result) {
        ADD_FAILURE() << result.error().message;
        co_return;
      }
      load.written_bytes += length;
      load.latencies.push_back(get_time() - start_time);
      co_await sleep_for(load.pause);
    }
  }

  Task<> run_loads(std::span<Load> loads, Duration duration) {
    TaskScope writers;
    for (Load& load : loads) {
      for (size_t index = 0; index < load.queue_depth; ++index) {
        writers.spawn(send_overwrites(load, get_time() + duration));
      }
    }
    co_await writers.join();
  }

  nbd::Client* client = nullptr;
  uint64_t filled_size = 0;
  SeededRandom random{1};
};

TEST_F(FullNodesTest, SmallWritesFailInTimeOnManyFullNodes) {
  constexpr uint32_t kLength = 64 * kKiB;
  start_nodes(100, 4 * kMiB);
  fill_space(kGiB);
  run_for(3s);
  std::vector<const Reply*> replies;
  const auto is_finished = [](const Reply* reply) { return reply->has_value(); };
  do {
    for (int index = 0; index < 64; ++index, filled_size += kLength) {
      replies.push_back(&start_request(*client, nbd::Command::kWrite, filled_size, kLength));
    }
    ASSERT_TRUE(cluster->run_until([&] { return std::ranges::all_of(replies, is_finished); },
                                   3 * kNoSpaceTimeout));
  } while (replies.back()->value());

  EXPECT_TRUE(has_error(replies.back()->value(), ErrorCode::kNoSpace));
}

TEST_F(FullNodesTest, OverwriteWaitsAfterAWriteToUnmappedBlocksHasFailed) {
  start_nodes(14, 16 * kMiB);
  fill_space(kGiB);
  const Reply& reply = start_request(*client, nbd::Command::kWrite, 0, kMiB);
  run_for(kNoSpaceTimeout / 5);
  ASSERT_TRUE(is_answered(*client, nbd::Command::kTrim, filled_size / 2, filled_size / 2));

  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(FullNodesTest, DeepQueueOfOverwritesFitsIntoLittleFreeSpace) {
  start_nodes(14, 16 * kMiB);
  fill_space(get_status().writable_bytes * 88 / 100);
  std::array loads{Load{client, 12 * kMiB, {kBlockSize, 248 * kKiB, 248 * kKiB, kMiB}, 32}};
  const uint64_t initial_bytes = read_counters()["journal_resent_bytes"];
  run(run_loads(loads, 30s));

  EXPECT_GT(loads[0].written_bytes, 4 * loads[0].size);
  EXPECT_LT(read_counters()["journal_resent_bytes"] - initial_bytes, loads[0].written_bytes / 10);
}

}  // namespace
}  // namespace caldera
