// Two generations never give one version of a map to different data.
#include "unit/gateway/grown_cluster_fixture.h"

namespace caldera::management {
namespace {

class GenerationVersionsTest : public GrownClusterFixture {
 protected:
  void create_snapshot_and_clone(const std::string& volume, const std::string& clone) {
    execute(create_snapshots, {{volume, clone}});
    execute(clone_volumes_in_shard, {volume, clone}, {clone}, {.neighbor = kVolume});
  }

  void restore_remote_shard() {
    replace_metadata_disks({3, 4, 5}, make_blank_images());
    run_for(5s);
    execute(execute_recovery, execute(plan_forced_quorum, &backup));
  }
};

TEST_F(GenerationVersionsTest, CloneGetsNoParentFromAnotherHistory) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  back_up();
  ASSERT_TRUE(write_block(connect(uri), 0, 'a'));
  execute(create_snapshots, {{"remote", "old"}});
  run_for(1s);
  const Images images = save_images();
  restore_remote_shard();
  ASSERT_TRUE(write_block(open_volume("remote"), 0, 'b'));
  create_snapshot_and_clone("remote", "clone");

  replace_metadata_disks({3, 4, 5}, images);
  run_for(10s);
  force_quorum();
  EXPECT_THAT(read_block(open_volume("clone"), 0), testing::AnyOf(make_block('b'), kIoError));
}

TEST_F(GenerationVersionsTest, NewSnapshotIsNotServedFromTheViewOfALostOne) {
  initial_format_version = kFormatVersion2;  // The recovery raises it.
  const nbd::Uri uri = start_cluster_with_remote_shard();
  back_up();
  ASSERT_TRUE(write_block(connect(uri), 0, 'a'));
  create_snapshot_and_clone("remote", "template");
  create_snapshot_and_clone("template", "guest");
  ASSERT_EQ(read_block(open_volume("guest"), 0), make_block('a'));

  restore_remote_shard();
  ASSERT_TRUE(write_block(open_volume("remote"), 0, 'b'));
  create_snapshot_and_clone("remote", "clone");
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('b'));
}

// Each recovery adds a gap to the versions of the tail, which is loaded in pages of two entries.
TEST_F(GenerationVersionsTest, TailWithGapsIsLoadedSnapshottedAndDestaged) {
  start_cluster(kNewestFormatVersion, {.page_size = 2});
  get_process(NodeRole::kWorker).crash();
  constexpr uint64_t kBlockCount = 9;
  for (uint64_t block = 0; block < kBlockCount;) {
    nbd::Client& client = open_volume();
    for (int count = 0; count < 3; ++count) {
      ASSERT_TRUE(write_block(client, block++, 'a'));
    }
    back_up();
    restore_group(ShardId(1));
    create_snapshot_and_clone(kVolume, fmt::format("clone-{}", block));
  }
  const auto expect_contents = [&] {
    for (uint64_t written_count = 3; written_count <= kBlockCount; written_count += 3) {
      nbd::Client& client = open_volume(fmt::format("clone-{}", written_count));
      for (uint64_t block = 0; block < kBlockCount; ++block) {
        EXPECT_EQ(read_block(client, block), make_block(block < written_count ? 'a' : 0));
      }
    }
  };
  expect_contents();
  get_process(NodeRole::kWorker).restart();
  execute(resume_reclamation);
  destage_volume();
  ASSERT_TRUE(write_block(open_volume(), 0, 'b'));
  destage_volume();
  restart_nodes(NodeRole::kGateway);
  expect_contents();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  resume_and_expect_consistency();
}

}  // namespace
}  // namespace caldera::management
