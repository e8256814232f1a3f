#include "nbd/disk_state.h"

#include "unit/nbd/server_fixture.h"

namespace caldera::nbd {
namespace {

using DiskStateTest = ServerFixture;

TEST_F(DiskStateTest, StallEndsWithACompletionOrTheLastCancellation) {
  const RequestStatistics& statistics = disk.info.disk->writes;
  const auto get_stall_seconds = [&] {
    return statistics.get_stall_duration(server.execute([] { return get_time(); })) / 1.0s;
  };
  simulator.run_for(1s);
  EXPECT_EQ(get_stall_seconds(), 0);
  {
    TestClient client = open_export();
    disk.latency = 1h;
    client.send_write(0, "cancelled");
    simulator.run_for(3s);
    disk.latency = 2s;
    const uint64_t cookie = client.send_write(0, "completed");
    simulator.run_for(1s);
    EXPECT_NEAR(get_stall_seconds(), 4, 0.1);
    client.receive_simple_reply(cookie);
    simulator.run_for(1s);
    EXPECT_NEAR(get_stall_seconds(), 1, 0.1);
  }
  simulator.run_for(1s);
  EXPECT_EQ(get_stall_seconds(), 0);
  EXPECT_EQ(statistics.get_count(), 1);
}

TEST_F(DiskStateTest, AgeOfAStuckOperationGrowsWhileOthersEnd) {
  const auto get_age_seconds = [&] {
    const Instant now = server.execute([] { return get_time(); });
    return disk.info.disk->writes.get_oldest_operation_age(now) / 1.0s;
  };
  TestClient client = open_export();
  disk.latency = 1s;
  const uint64_t first_cookie = client.send_write(0, "first");
  simulator.run_for(500ms);
  disk.latency = 20s;
  const uint64_t stuck_cookie = client.send_write(0, "stuck");
  client.receive_simple_reply(first_cookie);
  disk.latency = 1s;
  for (int index = 0; index < 10; ++index) {
    client.call_write(0, "later");
  }
  EXPECT_NEAR(get_age_seconds(), 10, 0.1);
  client.receive_simple_reply(stuck_cookie);
  EXPECT_EQ(get_age_seconds(), 0);
}

}  // namespace
}  // namespace caldera::nbd
