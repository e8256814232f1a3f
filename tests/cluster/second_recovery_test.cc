// A shard's own disks return after its recovery from a backup, and before reclamation resumes.

#include "cluster/grown_cluster_fixture.h"
#include "management/flatten.h"
#include "management/usage.h"
#include "management/volume_groups.h"
#include "metadata/recovery/recovery_methods.h"
#include "protocol/volume_methods.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

// kVolume is in shard 1, which keeps working. "remote" is in shard 2, which is lost.
class SecondRecoveryTest : public GrownClusterFixture {
 protected:
  void create_clone_beside(const std::string& volume, const std::string& neighbor) {
    execute(create_snapshots, {{volume, "image"}});
    execute(clone_volumes_in_shard, {volume, "image"}, {"clone"}, {.neighbor = neighbor});
  }

  void recover_from_backup() {
    run_for(5s);
    execute(execute_recovery, execute(plan_forced_quorum, &backup));
  }

  void recover_on_blank_disks() {
    run_for(1s);
    own_images = save_images();
    replace_metadata_disks(kShardNodes, make_blank_images());
    recover_from_backup();
  }

  void recover_on_other_nodes() {
    run_for(1s);
    apply_to_nodes(kShardNodes, &Process::crash);
    recover_from_backup();
  }

  void recover_on_own_disks() {
    replace_metadata_disks(kShardNodes, own_images);
    run_for(10s);
    force_quorum();
  }

  // Leaves block 1 of "remote" at 'b' on the stopped nodes, and at 'c' in the recovered shard.
  void diverge_on_other_nodes() {
    const nbd::Uri uri = start_cluster_with_remote_shard();
    back_up();
    ASSERT_TRUE(write_block(connect(uri), 1, 'b'));
    recover_on_other_nodes();
    ASSERT_TRUE(write_block(open_volume("remote"), 1, 'c'));
  }

  // Leaves the clone in shard 2 as the only holder of a block 'a' of shard 1.
  void create_clone_of_deleted_volume() {
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    create_clone_beside(kVolume, "remote");
    execute(detach_volumes, {kVolume});
    execute(delete_volumes, {kVolume});
  }

  // Applies `stop` to the nodes of shard 2 while the unpin of the deleted clone is pending.
  void restore_deleted_clone(void (Process::*stop)()) {
    start_cluster_with_remote_shard();
    create_clone_of_deleted_volume();
    back_up();
    execute(delete_volumes, {"clone"});
    apply_to_nodes(kShardNodes, stop);
    recover_from_backup();
    execute(resume_reclamation);
    run_for(10s);
    ASSERT_EQ(count_maps(ShardId(1)), 1);
  }

  // Sends an unpin for a clone that exists.
  void release_parent_of_clone() {
    start_cluster_with_remote_shard();
    create_clone_of_deleted_volume();
    ASSERT_EQ(get_status().health, Health::kOk);
    ASSERT_THAT(execute(check_cluster, {}).problems, testing::IsEmpty());
    ClusterClient& client = cluster->make_context().cluster;
    proto::UnpinSnapshotsRequest request;
    request.add_clones(
        run(client.call_shard(ShardId(2), methods::kListLinks, {}))->links(0).clone());
    ASSERT_TRUE(run(client.call_shard(ShardId(1), methods::kUnpinSnapshots, request)));
    run_for(10s);
    ASSERT_EQ(count_maps(ShardId(1)), 0);
  }

  void lose_group_member() {
    start_small_cluster();
    add_shard(2, kShardNodes);
    back_up();
    create_volume("remote");
    execute(set_volume_group, {"vm", {kVolume, "remote"}});
    recover_on_blank_disks();
    ASSERT_THAT(execute(list_volume_groups).at(0).volumes, UnorderedElementsAre(kVolume));
  }

  size_t count_maps(ShardId shard) {
    return run(cluster->make_context().cluster.call_shard(shard, methods::kListMaps,
                                                          proto::ListMapsRequest()))
        ->maps_size();
  }

  const Indexes kShardNodes{3, 4, 5};
  Images own_images;
};

TEST_F(SecondRecoveryTest, SeveredCloneRegainsItsParent) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  back_up();
  ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  create_clone_beside("remote", kVolume);
  recover_on_blank_disks();
  nbd::Client& client = open_volume("clone");
  ASSERT_EQ(read_block(client, 0), kIoError);
  ASSERT_TRUE(write_block(client, 1, 'c'));

  recover_on_own_disks();
  EXPECT_EQ(read_block(client, 0), make_block('b'));
  execute(delete_volumes, {"remote"});
  resume_and_expect_consistency();
  restart_nodes(NodeRole::kGateway);
  nbd::Client& reopened = open_volume("clone");
  EXPECT_EQ(read_block(reopened, 0), make_block('b'));
  EXPECT_EQ(read_block(reopened, 1), make_block('c'));
}

TEST_F(SecondRecoveryTest, UsageOfASeveredCloneCountsItsOwnBlocks) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  back_up();
  ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  create_clone_beside("remote", kVolume);
  recover_on_blank_disks();
  ASSERT_TRUE(write_block(open_volume("clone"), 1, 'c'));
  EXPECT_EQ(execute(list_usage, "clone").at(0).figures.used_bytes, kBlockSize);
}

TEST_F(SecondRecoveryTest, ReturnedCloneKeepsItsParent) {
  start_cluster_with_remote_shard();
  back_up();
  create_clone_of_deleted_volume();
  recover_on_blank_disks();

  recover_on_own_disks();
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('a'));
}

TEST_F(SecondRecoveryTest, CloneThatWasFlattenedBetweenTheRecoveriesKeepsItsParent) {
  start_cluster_with_remote_shard();
  create_clone_of_deleted_volume();
  back_up();
  recover_on_blank_disks();
  execute(start_flattening, {"clone"});
  execute(wait_until_flattened, {"clone"});
  run_for(60s);

  recover_on_own_disks();
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('a'));
}

TEST_F(SecondRecoveryTest, ParentOfALostCloneIsReleasedWhenReclamationResumes) {
  start_cluster_with_remote_shard();
  back_up();
  create_clone_of_deleted_volume();
  recover_on_blank_disks();
  run_for(60s);
  EXPECT_EQ(count_maps(ShardId(1)), 1);

  resume_and_expect_consistency();
  EXPECT_EQ(count_maps(ShardId(1)), 0);
}

TEST_F(SecondRecoveryTest, ShardContinuesFromReturnedNodesOnce) {
  diverge_on_other_nodes();
  nbd::Client& fenced = open_volume("remote");
  apply_to_nodes(kShardNodes, &Process::restart);
  run_for(10s);
  EXPECT_EQ(read_block(fenced, 1), make_block('c'));

  EXPECT_THAT(force_quorum().consequences, Contains(HasSubstr("from the returned replica")));
  EXPECT_FALSE(write_block(fenced, 1, 'x'));
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));
  run_for(10s);
  EXPECT_TRUE(force_quorum().groups.empty());
  resume_and_expect_consistency();
}

TEST_F(SecondRecoveryTest, ShardContinuesFromOneReturnedNode) {
  diverge_on_other_nodes();
  apply_to_nodes({4}, &Process::restart);
  run_for(10s);
  force_quorum();
  nbd::Client& client = open_volume("remote");
  EXPECT_EQ(read_block(client, 1), make_block('b'));
  ASSERT_TRUE(write_block(client, 1, 'd'));

  apply_to_nodes({3, 5}, &Process::restart);
  run_for(10s);
  EXPECT_TRUE(force_quorum().groups.empty());
  EXPECT_EQ(read_block(client, 1), make_block('d'));
}

TEST_F(SecondRecoveryTest, RecoveryOfAnotherGroupLeavesReturnedNodesUnused) {
  diverge_on_other_nodes();
  apply_to_nodes(kShardNodes, &Process::restart);
  replace_metadata_disks({0, 1}, make_blank_images());
  run_for(10s);
  ASSERT_FALSE(force_quorum().groups.empty());
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('c'));

  force_quorum();
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));
}

TEST_F(SecondRecoveryTest, NodesThatReturnAfterReclamationHasResumedAreIgnored) {
  diverge_on_other_nodes();
  execute(resume_reclamation);
  back_up();
  restore_group(ShardId(1));  // Suspends reclamation in both shards.
  apply_to_nodes(kShardNodes, &Process::restart);
  run_for(10s);
  EXPECT_TRUE(force_quorum().groups.empty());
}

TEST_F(SecondRecoveryTest, ReturnedNodesWithDisksFromBeforeTheBackupAreIgnored) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(uri), 1, 'b'));
  back_up();
  recover_on_other_nodes();
  replace_metadata_disks(kShardNodes, old_images);
  run_for(10s);
  EXPECT_TRUE(force_quorum().groups.empty());
}

TEST_F(SecondRecoveryTest, RestartedFormerMembersReleaseNoParent) {
  restore_deleted_clone(&Process::crash);
  apply_to_nodes(kShardNodes, &Process::restart);
  run_for(60s);
  EXPECT_EQ(count_maps(ShardId(1)), 1);
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('a'));
}

TEST_F(SecondRecoveryTest, ResumedFormerMembersReleaseNoParent) {
  restore_deleted_clone(&Process::pause);
  apply_to_nodes(kShardNodes, &Process::resume);
  run_for(60s);
  EXPECT_EQ(count_maps(ShardId(1)), 1);
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('a'));
}

TEST_F(SecondRecoveryTest, CheckReportsAMissingParent) {
  release_parent_of_clone();
  EXPECT_THAT(execute(check_cluster, {}).problems,
              Contains(HasSubstr("'clone' may have unreadable blocks")));
}

TEST_F(SecondRecoveryTest, StatusReportsAMissingParent) {
  release_parent_of_clone();
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kUnavailable);
  EXPECT_THAT(status.problems, Contains(HasSubstr("1 clones inherit from a version")));
}

TEST_F(SecondRecoveryTest, ReturnedVolumeRejoinsItsGroup) {
  lose_group_member();
  back_up();
  restore_group(ShardId());  // Loads the directory from a checkpoint.
  recover_on_own_disks();
  EXPECT_THAT(execute(list_volume_groups).at(0).volumes, UnorderedElementsAre(kVolume, "remote"));
}

TEST_F(SecondRecoveryTest, ReturnedVolumeStaysOutOfAReplacedGroup) {
  lose_group_member();
  execute(set_volume_group, {"vm", {kVolume}});
  recover_on_own_disks();
  EXPECT_THAT(execute(list_volume_groups).at(0).volumes, UnorderedElementsAre(kVolume));
}

TEST_F(SecondRecoveryTest, VolumeKeepsItsGroupWhenARenameIsLost) {
  start_cluster_with_remote_shard();
  execute(set_volume_group, {"vm", {kVolume, "remote"}});
  back_up();
  for (const std::string new_name : {"a", "z"}) {  // Before and after the old name.
    execute(rename_volume, "remote", new_name);
    restore_group(ShardId(2));
    EXPECT_THAT(execute(list_volume_groups).at(0).volumes, UnorderedElementsAre(kVolume, "remote"));
  }
}

}  // namespace
}  // namespace caldera::management
