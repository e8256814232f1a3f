#include <list>

#include "unit/nbd/server_fixture.h"

namespace caldera::nbd {
namespace {

class BulkSchedulerTest : public ServerFixture {
 protected:
  static constexpr size_t kTransferCount = 8;

  void send_small_requests(TestClient& client) {
    for (int index = 0; index < 2; ++index) {
      client.send_write(0, "x");
      simulator.run_for(100ms);
    }
  }

  // Returns the time from the start of the first transfer on the device to that of the last.
  Duration measure_starts(TestClient& client, size_t count = kTransferCount,
                          uint32_t length = kMiB) {
    disk.started_count = 0;
    for (size_t index = 0; index < count; ++index) {
      client.send_request(Command::kRead, index * length, length);
    }
    EXPECT_TRUE(simulator.run_until([&] { return disk.started_count > 0; }));
    const Instant start_time = simulator.get_time();
    EXPECT_TRUE(simulator.run_until([&] { return disk.started_count == count; }));
    return simulator.get_time() - start_time;
  }
};

TEST_F(BulkSchedulerTest, OnlyRecentSmallRequestsLimitTransfers) {
  TestClient small_client = open_export();
  TestClient first_client = open_export();
  TestClient second_client = open_export();
  send_small_requests(small_client);
  disk.latency = 1h;
  const Duration limited_duration = measure_starts(first_client);
  EXPECT_GT(limited_duration, 1ms);
  EXPECT_LT(limited_duration, 100ms);  // Although no transfer has ended.
  simulator.run_for(2s);
  EXPECT_LT(measure_starts(second_client), 1ms);
}

TEST_F(BulkSchedulerTest, DeepQueueOfSmallReadsIsLimitedOnlyBesideAnInteractiveClient) {
  disk.latency = 1h;
  for (const bool has_neighbour : {false, true}) {
    TestClient small_client = open_export();
    TestClient client = open_export();
    simulator.run_for(2s);
    if (has_neighbour) {
      send_small_requests(small_client);
    }
    EXPECT_EQ(measure_starts(client, 128, 4 * kKiB) > 1ms, has_neighbour);
  }
}

TEST_F(BulkSchedulerTest, OccasionalTransfersOfAnInteractiveClientAreNotLimited) {
  TestClient client = open_export();
  for (int index = 0; index < 50; ++index) {
    send_small_requests(client);
  }
  disk.latency = 1h;
  EXPECT_LT(measure_starts(client), 1ms);
}

TEST_F(BulkSchedulerTest, ConnectionsDivideOneWindow) {
  disk.latency = 1ms;
  std::list<TestClient> clients;
  while (clients.size() < 4) {
    clients.push_back(open_export());
  }
  TestClient small_client = open_export();
  send_small_requests(small_client);
  disk.started_count = 0;
  for (TestClient& client : clients) {
    client.send_request(Command::kRead, 0, 16 * kMiB);
  }
  simulator.run_for(10ms);
  EXPECT_LT(disk.started_count, 32);
}

TEST_F(BulkSchedulerTest, EndOfATransferStartsTheNext) {
  TestClient small_client = open_export();
  TestClient client = open_export();
  send_small_requests(small_client);
  disk.latency = 100us;
  EXPECT_LT(measure_starts(client), 2ms);
}

TEST_F(BulkSchedulerTest, LostConnectionCancelsItsWaitingTransfers) {
  TestClient small_client = open_export();
  send_small_requests(small_client);
  disk.latency = 1h;
  {
    TestClient client = open_export();
    client.send_request(Command::kRead, 0, kTransferCount * kMiB);
    ASSERT_TRUE(simulator.run_until([&] { return disk.started_count > 2; }));
  }
  simulator.run_for(1s);
  EXPECT_LT(disk.started_count, 2 + kTransferCount);
  EXPECT_EQ(limits.memory->reads.get_used_bytes(), 0);
}

}  // namespace
}  // namespace caldera::nbd
