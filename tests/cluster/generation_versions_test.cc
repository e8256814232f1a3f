// Two generations never give one version of a map to different data.
#include "cluster/grown_cluster_fixture.h"
#include "protocol/cluster_methods.h"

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

  // Leaves the gateway with the view of a snapshot whose block 0 is 'a', at format version 2.
  void cache_snapshot_after_backup() {
    initial_format_version = kFormatVersion2;
    const nbd::Uri uri = start_cluster_with_remote_shard();
    back_up();
    ASSERT_TRUE(write_block(connect(uri), 0, 'a'));
    create_snapshot_and_clone("remote", "template");
    create_snapshot_and_clone("template", "guest");
    ASSERT_EQ(read_block(open_volume("guest"), 0), make_block('a'));
  }

  // Returns block 0 of a clone of a new snapshot in which that block is 'b'.
  std::string read_new_clone() {
    EXPECT_TRUE(write_block(open_volume("remote"), 0, 'b'));
    create_snapshot_and_clone("remote", "clone");
    return read_block(open_volume("clone"), 0);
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
  cache_snapshot_after_backup();
  restore_remote_shard();
  EXPECT_EQ(read_new_clone(), make_block('b'));
}

TEST_F(GenerationVersionsTest, VersionsAreSkippedWhileANodeIsDown) {
  cache_snapshot_after_backup();
  get_process(NodeRole::kWorker).crash();
  restore_remote_shard();
  EXPECT_EQ(read_new_clone(), make_block('b'));
}

Task<> send_old_release_heartbeats(Context context) {
  proto::ServiceHeartbeatRequest request;
  request.set_name("old-worker");
  request.set_role(proto::ServiceHeartbeatRequest::ROLE_WORKER);
  request.mutable_version()->set_newest_format_version(kFormatVersion2);
  while (true) {
    std::ignore =
        co_await context.cluster.get_cluster_group().call(methods::kServiceHeartbeat, request);
    co_await sleep_for(100ms);
  }
}

// Release 0.2.0 cannot read a tail with gaps in its versions.
TEST_F(GenerationVersionsTest, RecoveryWaitsUntilNoNodeRunsAnOldRelease) {
  cache_snapshot_after_backup();
  cluster->get_client().spawn(send_old_release_heartbeats(cluster->make_context()));
  replace_metadata_disks({3, 4, 5}, make_blank_images());
  run_for(5s);
  const RecoveryPlan plan = execute(plan_forced_quorum, &backup);
  const Status status = run(execute_recovery(cluster->make_context(), plan));
  ASSERT_TRUE(has_error(status, ErrorCode::kConflict));
  EXPECT_THAT(status.error().message, testing::HasSubstr("'old-worker' runs release"));
  run_for(30s);
  expect_problem(Health::kUnavailable, "A recovery of the metadata is unfinished");

  restart_client();  // Ends the heartbeats.
  run_for(30s);
  EXPECT_EQ(read_new_clone(), make_block('b'));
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
