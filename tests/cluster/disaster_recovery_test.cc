// Forced quorums, and backups of the metadata.
#include "cluster/disaster_recovery_fixture.h"
#include "management/trash.h"

namespace caldera {
namespace {

using namespace management;
using testing::Contains;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

TEST_F(DisasterRecoveryTest, TrashOfABackupDoesNotExpireWhileReclamationIsSuspended) {
  start_cluster();
  create_volume("trashed");
  ASSERT_TRUE(run(move_to_trash(cluster->make_context(), {"trashed"}, 30)));
  back_up();
  ASSERT_TRUE(run(restore_from_trash(cluster->make_context(), "trashed", std::nullopt)));
  run_for(60s);
  restore_onto_blank_disks();
  run_for(60s);
  ASSERT_TRUE(run(restore_from_trash(cluster->make_context(), "trashed", std::nullopt)));
  EXPECT_THAT(list_volume_names(), UnorderedElementsAre("trashed", kVolume));
}

TEST_F(DisasterRecoveryTest, ForcedQuorumLeavesWorkingGroupsAlone) {
  start_cluster();
  get_process(NodeRole::kMetadata, 0).crash();
  EXPECT_TRUE(force_quorum().groups.empty());
  EXPECT_TRUE(write_block(connect(volume_uri), 0, 'a'));
}

TEST_F(DisasterRecoveryTest, ForcedQuorumContinuesFromOneSurvivorAndFencesAttachments) {
  start_cluster();
  nbd::Client& fenced = connect(volume_uri);
  ASSERT_TRUE(write_block(fenced, 0, 'a'));
  run_for(1s);
  const Images old_images = save_images();
  restart_nodes(NodeRole::kMetadata, make_blank_images(6));
  run_for(10s);
  expect_problem(Health::kUnavailable, "caldera metadata force-quorum");

  EXPECT_THAT(force_quorum().consequences, Contains(HasSubstr("reached only metadata-0:7000")));
  EXPECT_FALSE(write_block(fenced, 0, 'x'));
  nbd::Client& client = open_volume();
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  ASSERT_TRUE(write_block(client, 0, 'b'));
  expect_problem(Health::kDegraded, "caldera metadata resume-reclamation");

  // A majority of the earlier generation returns.
  run_for(1s);
  restart_nodes(NodeRole::kMetadata, {old_images.begin(), old_images.begin() + 4});
  run_for(10s);
  force_quorum();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  resume_and_expect_consistency();
}

TEST_F(DisasterRecoveryTest, ForcedQuorumOverridesAMajorityThatWasOnlyPaused) {
  start_cluster(kFormatVersion1);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  run_for(1s);
  for (size_t index = 0; index < 4; ++index) {
    get_process(NodeRole::kMetadata, index).pause();
  }
  run_for(5s);
  force_quorum();
  nbd::Client& client = open_volume();
  ASSERT_TRUE(write_block(client, 1, 'b'));

  for (size_t index = 0; index < 4; ++index) {
    get_process(NodeRole::kMetadata, index).resume();
  }
  run_for(10s);
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(client, 0), make_block('a'));
  EXPECT_EQ(read_block(client, 1), make_block('b'));
}

TEST_F(DisasterRecoveryTest, AcceptedRollbackDeletesNothingUntilReclamationResumes) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(1s);
  const Images old_images = save_images();
  create_volume("later");
  ASSERT_TRUE(write_block(open_volume("later"), 0, 'b'));
  run_for(1s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  EXPECT_FALSE(try_back_up());
  force_quorum();
  EXPECT_THAT(list_volume_names(), UnorderedElementsAre(kVolume));
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  create_volume("forked");
  ASSERT_TRUE(write_block(open_volume("forked"), 0, 'c'));
  run_for(60s);

  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(10s);
  expect_problem(Health::kUnavailable, "was rolled back");
  EXPECT_EQ(force_quorum().request.generation(), 2);
  EXPECT_EQ(read_block(open_volume("later"), 0), make_block('b'));
  resume_and_expect_consistency();
}

TEST_F(DisasterRecoveryTest, RestoreReusesNoGenerationAndAdoptsLaterStorageNodes) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  get_process(NodeRole::kWorker).crash();  // It would replace the fragments that the backup names.
  get_process(NodeRole::kGateway).restart();
  back_up();
  restart_nodes(NodeRole::kStorage, make_blank_images(1));
  run_for(5s);
  const auto get_node = [this] {
    const ClusterStatus status = get_status();
    return *std::ranges::find_if(
        status.nodes, [](const NodeInfo& node) { return node.name == "storage-0" && node.is_up; });
  };
  // Only a disk with fragments keeps its identifier.
  for (int index = 0; get_node().used_bytes == 0; ++index) {
    ASSERT_LT(index, 20);
    const std::string name = fmt::format("later-{}", index);
    create_volume(name);
    ASSERT_TRUE(
        wait_for_reply(start_request(open_volume(name), nbd::Command::kWrite, 0, kMiB, 'b')));
    run_for(2s);
  }
  const NodeId later_node = get_node().id;

  EXPECT_EQ(restore_onto_blank_disks(), 1);
  EXPECT_EQ(restore_onto_blank_disks(), 2);
  get_process(NodeRole::kWorker).restart();
  resume_and_expect_consistency();
  EXPECT_EQ(get_node().id, later_node);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(DisasterRecoveryTest, ReclaimedBlocksOfABackupGiveAnErrorUntilTheyAreOverwritten) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  destage_volume();
  ASSERT_TRUE(write_block(open_volume(), 1, 'b'));
  back_up();
  destage_volume();

  execute(execute_recovery, execute(plan_metadata_restore, &backup));
  run_for(10s);
  EXPECT_EQ(get_status().health, Health::kUnavailable);
  nbd::Client& client = open_volume();
  EXPECT_EQ(read_block(client, 1), kIoError);
  EXPECT_EQ(read_block(client, 2), make_block(0));
  ASSERT_TRUE(write_block(client, 1, 'c'));
  EXPECT_EQ(read_block(client, 1), make_block('c'));
}

TEST_F(DisasterRecoveryTest, OlderClusterGroupAdoptsTheVolumesOfTheShards) {
  start_cluster();
  create_volume("deleted");
  back_up();
  ASSERT_TRUE(run(delete_volumes(cluster->make_context(), {"deleted"})));
  create_volume("later");
  nbd::Client& client = open_volume("later");
  ASSERT_TRUE(write_block(client, 0, 'a'));

  restore_group(ShardId());
  create_volume("deleted");
  EXPECT_THAT(list_volume_names(), UnorderedElementsAre(kVolume, "later", "deleted"));
  EXPECT_EQ(read_block(open_volume("deleted"), 0), make_block(0));
  EXPECT_EQ(read_block(open_volume("later"), 0), make_block('a'));
  EXPECT_TRUE(write_block(client, 0, 'b'));
  resume_and_expect_consistency();
}

// The clones are in shard 2, and their parent in shard 1.
TEST_F(DisasterRecoveryTest, CloneOfAnOlderShardKeepsItsParentOrFailsToReadIt) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  destage_volume();
  create_snapshot("kept");
  back_up();
  create_clone("kept", "intact");
  ASSERT_TRUE(write_block(open_volume(), 0, 'b'));
  create_snapshot("lost");
  create_clone("lost", "severed");

  restore_group(ShardId(1));
  ASSERT_TRUE(write_block(open_volume(), 0, 'x'));
  create_snapshot("same-version");
  ASSERT_TRUE(run(delete_snapshots(cluster->make_context(), {{kVolume, "kept"}})));
  execute(resume_reclamation);
  destage_volume();
  EXPECT_EQ(read_block(open_volume("intact"), 0), make_block('a'));
  EXPECT_EQ(read_block(open_volume("severed"), 0), kIoError);
  const CheckReport report = execute(check_cluster, {});
  ASSERT_EQ(report.unreadable_disks.size(), 1);
  EXPECT_EQ(report.unreadable_disks.front().volume, "severed");
}

TEST_F(DisasterRecoveryTest, ShardWithoutAnyCopyStartsEmptyWhileTheOtherServes) {
  start_cluster();
  create_volume("other");
  nbd::Client& client = open_volume("other");
  back_up();
  restore_group(ShardId(1), RecoverySource::kNone);
  EXPECT_TRUE(write_block(client, 0, 'a'));
  EXPECT_THAT(list_volume_names(), UnorderedElementsAre("other"));
  create_volume(kVolume);
  resume_and_expect_consistency();
}

TEST_F(DisasterRecoveryTest, RestoredVolumeYieldsItsNameToANewerOne) {
  start_cluster();
  back_up();
  create_volume("other");
  execute(detach_volumes, {kVolume});
  execute(delete_volumes, {kVolume});
  execute(rename_volume, "other", kVolume);
  restore_group(ShardId(1));
  EXPECT_THAT(list_volume_names(), UnorderedElementsAre(kVolume, "volume.recovered-1"));
  EXPECT_TRUE(write_block(open_volume("volume.recovered-1"), 0, 'a'));
}

TEST_F(DisasterRecoveryTest, RecoveryThatAPowerLossInterruptsCanBeRepeated) {
  // The recovery waits for one read lease, which must outlast each delay.
  start_cluster(kNewestFormatVersion, {.lease_duration = 3s});
  char value = 'a';
  for (const Duration delay : {1ms, 3ms, 800ms, 1100ms, 1400ms, 3000ms}) {
    SCOPED_TRACE(delay.count());
    ASSERT_TRUE(write_block(open_volume(), 0, ++value));
    run_for(1s);
    restart_nodes(NodeRole::kMetadata, make_blank_images(4));
    const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
    const Instant deadline = cluster->get_client().get_clock().get_time() + delay;
    ASSERT_FALSE(
        run(run_until_deadline(execute_recovery(cluster->make_context(), plan), deadline)));
    restart_nodes(NodeRole::kMetadata);
    run_for(10s);
    force_quorum();
    resume_and_expect_consistency();
    ASSERT_EQ(read_block(open_volume(), 0), make_block(value));
  }
}

TEST_F(DisasterRecoveryTest, EveryDamagedOrMissingByteOfABackupIsDetected) {
  start_cluster();
  back_up();
  EXPECT_TRUE(verify_metadata_backup(backup));
  for (size_t offset = 0; offset < backup_file.size(); ++offset) {
    std::string damaged = backup_file;
    damaged[offset] ^= 0x10;
    ASSERT_FALSE(parse_metadata_backup(damaged)) << offset;
    ASSERT_FALSE(parse_metadata_backup(std::string_view(backup_file).substr(0, offset))) << offset;
  }
}

// The restarts give that cluster the highest term. One of its disks remains.
TEST_F(DisasterRecoveryTest, ForcedQuorumDropsAClusterThatFormedOnBlankDisks) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(1s);
  Images current_images = save_images();
  current_images.resize(3);
  restart_nodes(NodeRole::kMetadata, make_blank_images());
  for (int election_count = 0; election_count < 8; ++election_count) {
    run_for(3s);
    restart_nodes(NodeRole::kMetadata);
  }
  current_images.resize(6, make_blank_images(1).front());
  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(10s);
  expect_problem(Health::kUnavailable, "caldera metadata force-quorum");
  force_quorum();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  resume_and_expect_consistency();
}

TEST_F(DisasterRecoveryTest, ForkDoesNotReplaceTheLastEntryOfAnIdleGroup) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  run_for(3s);
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(400ms);
  Images current_images = save_images();
  current_images.resize(kMetadataNodeCount / 2);  // A quorum of them would end the fork.

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  restart_nodes(NodeRole::kMetadata, current_images);
  run_for(10s);
  expect_problem(Health::kUnavailable, "committed entries conflict");
  force_quorum();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  resume_and_expect_consistency();
}

TEST_F(DisasterRecoveryTest, ForcedQuorumKeepsTheConfirmedOneOfTwoHistories) {
  start_cluster();
  prepare_forked_history();
  run_for(10s);
  for (const size_t index : {0, 1}) {
    get_process(NodeRole::kMetadata, index).restart();
  }
  run_for(10s);
  ASSERT_TRUE(
      has_error(run(plan_forced_quorum(cluster->make_context(), nullptr)), ErrorCode::kConflict));
  restart_nodes(NodeRole::kMetadata);
  run_for(10s);
  expect_problem(Health::kUnavailable, "committed entries conflict");
  for (const RecoveredGroup& group : force_quorum().groups) {
    if (group.id == ShardId(1)) {
      EXPECT_THAT(group.address, testing::ContainsRegex("metadata-[01]"));
    }
  }
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  resume_and_expect_consistency();
}

// The storage nodes confirm the second history too, because they also run on old disks.
TEST_F(DisasterRecoveryTest, ForcedQuorumLetsTheOperatorChooseBetweenConfirmedHistories) {
  start_cluster();
  const Images old_images = save_images();
  const Images old_storage_images = save_images(NodeRole::kStorage);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  run_for(1s);
  Images current_images = save_images();
  current_images.resize(3);
  const Images current_storage_images = save_images(NodeRole::kStorage);
  const auto restart_cluster = [&](const Images& metadata_images, const Images& storage_images) {
    restart_nodes(NodeRole::kMetadata, metadata_images);
    restart_nodes(NodeRole::kStorage, storage_images);
    restart_nodes(NodeRole::kGateway);
    restart_nodes(NodeRole::kWorker);
    run_for(15s);
  };

  restart_cluster(old_images, old_storage_images);
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'b'));
  run_for(1s);
  restart_cluster(current_images, current_storage_images);
  const Result<RecoveryPlan> plan = run(plan_forced_quorum(cluster->make_context(), nullptr));
  ASSERT_TRUE(has_error(plan, ErrorCode::kConflict));
  EXPECT_THAT(plan.error().message, HasSubstr("has several histories"));

  for (const size_t index : {3, 4, 5, 6}) {
    get_process(NodeRole::kMetadata, index).crash();
  }
  force_quorum();
  restart_nodes(NodeRole::kMetadata);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  resume_and_expect_consistency();
}

}  // namespace
}  // namespace caldera
