// Flattenings that each fit into the free space, but do not fit together.
#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/usage.h"
#include "management/volumes.h"
#include "protocol/cluster_space.h"

namespace caldera {
namespace {

// The parameter is the number of shards.
class ConcurrentFlattenTest : public GatewayFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  // Creates image@base with 40% of the writable space.
  void create_image() {
    const management::Context context = cluster->make_context();
    const uint64_t size = round_down(get_writable_bytes() * 2 / 5, kMiB);
    ASSERT_TRUE(run(management::create_volumes_in_shard(context, {"image"}, size, {})));
    write_prefix("image", size);
    ASSERT_TRUE(run(management::create_snapshots(context, {{"image", "base"}})));
  }

  uint64_t get_writable_bytes() {
    return measure_cluster_space(cluster->make_context().cluster).get_writable_bytes();
  }

  void write_prefix(const std::string& name, uint64_t size) {
    nbd::Client& client = connect(attach_volume(name));
    owners[name] = &client;
    for (uint64_t offset = 0; offset < size; offset += kMiB) {
      ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kWrite, offset, kMiB, 'i')));
    }
  }

  Task<bool> is_flattened(std::string name) {
    const std::optional<Status> status = co_await run_until_deadline(
        management::wait_until_flattened(cluster->make_context(), std::vector(1, name)),
        get_time() + 1s);
    co_return status && *status;
  }

  std::map<std::string, nbd::Client*> owners;  // By volume.
};

TEST_P(ConcurrentFlattenTest, OneFinishesIfOnlyOneFits) {
  simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount,
                                                 .worker_count = 2};
  configuration.metadata.initial_shard_count = GetParam();
  configuration.worker.compaction.output_chunk_block_count = 64;
  configuration.worker.compaction.flatten_step_chunk_count = 16;
  start_cluster(configuration);
  run_for(5s);
  ASSERT_NO_FATAL_FAILURE(create_image());
  const std::vector<std::string> names{"clone-0", "clone-1", "clone-2", "clone-3"};
  for (const std::string& name : names) {
    ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {"image", "base"}, name)));
  }
  run_for(10s);
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), names)));
  run_for(60s);
  EXPECT_EQ(std::ranges::count_if(names, [&](const auto& name) { return run(is_flattened(name)); }),
            1);
}

TEST_P(ConcurrentFlattenTest, OneThatWaitsForSpaceRetainsNoDiscardedData) {
  simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount};
  configuration.metadata.initial_shard_count = GetParam();
  start_cluster(configuration);
  run_for(5s);
  const uint64_t initial_bytes = get_writable_bytes();
  ASSERT_NO_FATAL_FAILURE(create_image());
  ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {"image", "base"}, "clone")));
  const uint64_t written_bytes = round_down(initial_bytes / 8, kMiB);
  write_prefix("clone", written_bytes);
  const uint64_t other_bytes = round_down(initial_bytes / 3, kMiB);
  ASSERT_TRUE(run(
      management::create_volumes_in_shard(cluster->make_context(), {"other"}, other_bytes, {})));
  write_prefix("other", other_bytes);
  run_for(10s);
  const uint64_t previous_bytes = get_writable_bytes();
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  run_for(10s);
  ASSERT_FALSE(run(is_flattened("clone")));

  ASSERT_TRUE(wait_for_reply(
      start_request(*owners.at("clone"), nbd::Command::kTrim, 0,
                    static_cast<uint32_t>(round_down(initial_bytes * 2 / 5, kMiB)), 0)));
  run_for(3min);
  EXPECT_TRUE(run(is_flattened("clone")));
  EXPECT_GT(get_writable_bytes(), previous_bytes + written_bytes * 9 / 10);
}

// Each copy takes between a quarter and half of the free space.
TEST_P(ConcurrentFlattenTest, AutomaticCopiesOfAllShardsTakeAtMostHalfOfTheFreeSpace) {
  simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount,
                                                 .worker_count = 2};
  configuration.metadata.initial_shard_count = GetParam();
  configuration.metadata.cluster.max_shard_imbalance = 1;
  configuration.worker.compaction.output_chunk_block_count = 64;
  start_cluster(configuration);
  run_for(5s);
  const uint64_t size = round_down(get_writable_bytes() * 15 / 100, kMiB);
  std::vector<management::SnapshotName> snapshots;
  for (const std::string name : {"first", "second", "third", "fourth"}) {
    ASSERT_TRUE(
        run(management::create_volumes_in_shard(cluster->make_context(), {name}, size, {})));
    write_prefix(name, size);
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {name})));
    snapshots.push_back({name, "base"});
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {snapshots.back()})));
    ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), snapshots.back())));
    write_prefix(name, size / 10);
  }
  run_for(30s);
  ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), snapshots)));

  ptrdiff_t max_flattening_count = 0;
  for (int index = 0; index < 2400; ++index) {
    run_for(50ms);
    max_flattening_count = std::max(
        max_flattening_count,
        std::ranges::count_if(run(management::list_volumes(cluster->make_context())).value(),
                              &management::VolumeInfo::is_flattening));
  }
  EXPECT_EQ(max_flattening_count, 1);
  EXPECT_EQ(
      std::ranges::count_if(run(management::list_cluster_usage(cluster->make_context())).value(),
                            &management::Usage::is_deleted),
      0);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, ConcurrentFlattenTest, testing::Values(1, 4));

}  // namespace
}  // namespace caldera
