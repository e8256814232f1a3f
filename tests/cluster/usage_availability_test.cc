// The usage of one volume while a shard has no quorum.
#include "cluster/grown_cluster_fixture.h"
#include "management/usage.h"

namespace caldera::management {
namespace {

using UsageAvailabilityTest = GrownClusterFixture;

TEST_F(UsageAvailabilityTest, NeedsOnlyTheShardsOfTheVolumeAndItsClones) {
  start_cluster_with_remote_shard();
  add_shard(3, {0, 1, 2});
  create_volume("third");
  ASSERT_EQ(execute(get_volume_info, "third").shard, ShardId(3));
  create_snapshot("base");
  execute(clone_volumes_in_shard, {kVolume, "base"}, {"clone-1"}, {.neighbor = kVolume});
  execute(clone_volumes_in_shard, {kVolume, "base"}, {"clone-3"}, {.neighbor = "third"});
  apply_to_nodes({3, 4}, &Process::crash);
  const auto rows = run(list_usage(cluster->make_context(), kVolume));
  ASSERT_TRUE(rows);
  EXPECT_THAT(rows->at(0).dependents, testing::ElementsAre("clone-1", "clone-3"));

  apply_to_nodes({3, 4}, &Process::restart);
  execute(clone_volumes_in_shard, {kVolume, "base"}, {"clone-2"}, {.neighbor = "remote"});
  EXPECT_THAT(execute(list_usage, kVolume).at(0).dependents, testing::SizeIs(3));
  apply_to_nodes({3, 4}, &Process::crash);
  Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 10s;
  EXPECT_TRUE(has_error(run(list_usage(context, kVolume)), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace caldera::management
