#include "management/check.h"
#include "unit/gateway/fault_fixture.h"

namespace caldera {
namespace {

using management::Health;

class NodeHealthTest : public FaultFixture {
 protected:
  void write_each_second(nbd::Client& client, int second_count) {
    for (int index = 0; index < second_count; ++index) {
      ASSERT_TRUE(write_block(client, 0, 'a'));
      run_for(1s);
    }
  }
};

TEST_F(NodeHealthTest, StatusReportsAHungStorageDisk) {
  nbd::Client& client = start_with_data({});
  set_disk_latency(find_node_with_data().get_name(), 24h);
  write_each_second(client, 120);

  EXPECT_NE(get_status().health, Health::kOk);
  EXPECT_EQ(get_counter("log.storage_node_is_down"), 1);
  EXPECT_EQ(get_status().degraded_chunk_count, 0);
}

TEST_F(NodeHealthTest, StatusReportsAHungDiskOfAShardLeader) {
  nbd::Client& client = start_with_data({.metadata_node_count = 7});
  run_for(1min);
  set_disk_latency(find_leader(1), 24h);
  write_each_second(client, 60);

  EXPECT_NE(get_status().health, Health::kOk);
}

TEST_F(NodeHealthTest, NodeInARestartLoopIsRepaired) {
  start_with_data({});
  Process& process = find_node_with_data().process;
  for (int restart_count = 0; restart_count < 60; ++restart_count) {
    process.crash();
    run_for(2s);
    process.restart();
    run_for(60ms);
  }
  process.crash();

  const auto report = run(management::check_cluster(cluster->make_context(), {})).value();
  EXPECT_EQ(report.missing_fragment_count, 0);
}

TEST_F(NodeHealthTest, RepairAvoidsADiskThatFailsEveryRead) {
  start_with_data({});
  run_for(10s);
  find_node_with_data().disk->set_reads_failing(true);
  const auto count_corrupt_fragments = [&] {
    return run(management::check_cluster(cluster->make_context(), {.is_deep = true}))
        .value()
        .corrupt_fragment_count;
  };
  ASSERT_GT(count_corrupt_fragments(), 0);
  run_for(1min);

  EXPECT_EQ(count_corrupt_fragments(), 0);
}

TEST_F(NodeHealthTest, SlowDiskAndSlowLinkAreNotFailures) {
  nbd::Client& client = start_with_data({.storage_node_count = 11});
  set_disk_latency("storage-0", 4s);
  get_links().set_host_delay("storage-1", 500ms);
  write_each_second(client, 30);

  EXPECT_EQ(get_counter("log.storage_node_is_down"), 0);
}

}  // namespace
}  // namespace caldera
