#include "protocol/staggered_calls.h"

#include <gtest/gtest.h>

#include <map>

#include "support/simulator.h"

namespace caldera {
namespace {

Task<Status> record_start_time(std::map<uint32_t, Instant>& start_times, ShardId shard) {
  start_times[shard.value] = get_time();
  co_await sleep_for(10ms);
  co_return Status();
}

TEST(StaggeredCallsTest, OnlyShardsWithoutACommonNodeRunConcurrently) {
  std::vector<proto::GroupLayout> layouts(5);
  for (uint32_t id = 0; id < layouts.size(); ++id) {
    layouts[id].set_id(id);
    layouts[id].add_replica_addresses(fmt::format("m{}:7000", id));
    layouts[id].add_replica_addresses(fmt::format("m{}:7000", id + 1));
  }
  Simulator simulator(1);
  std::map<uint32_t, Instant> start_times;
  EXPECT_TRUE(simulator.add_process("client").run(
      run_staggered(layouts, std::bind_front(record_start_time, std::ref(start_times)))));
  EXPECT_FALSE(start_times.contains(0));  // The cluster group is not a shard.
  EXPECT_EQ(start_times.at(1), start_times.at(3));
  EXPECT_EQ(start_times.at(2), start_times.at(4));
  EXPECT_GE(start_times.at(2) - start_times.at(1), 20ms);
}

}  // namespace
}  // namespace caldera
