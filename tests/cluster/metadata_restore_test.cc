// Which backups a recovery accepts, and what a restored state may delete.
#include <gtest/gtest-spi.h>

#include "cluster/grown_cluster_fixture.h"
#include "management/membership.h"
#include "protocol/shard_methods.h"
#include "protocol/snapshot_set_methods.h"
#include "simulation/message_interceptor.h"

namespace caldera::management {
namespace {

class MetadataRestoreTest : public GrownClusterFixture {
 protected:
  // The storage nodes in `backup` do not answer in the cluster that this starts.
  void start_cluster_with_foreign_backup() {
    simulation::ClusterConfiguration configuration{.storage_node_count = kFragmentCount};
    cluster.emplace(2, configuration);
    ASSERT_TRUE(run(cluster->wait_until_ready()));
    create_volume("foreign");
    back_up();
    configuration.storage_node_count = 2 * kFragmentCount;
    GatewayFixture::start_cluster(configuration);
    run_for(1s);
    for (size_t index = 0; index < kFragmentCount; ++index) {
      get_process(NodeRole::kStorage, index).crash();
    }
  }

  void expect_refusal() {
    run_for(10s);
    for (const auto make_plan : {plan_metadata_restore, plan_forced_quorum}) {
      restart_client();
      const Result<RecoveryPlan> plan = run(make_plan(cluster->make_context(), &backup));
      ASSERT_TRUE(has_error(plan, ErrorCode::kConflict));
      EXPECT_THAT(plan.error().message, testing::HasSubstr("another cluster"));
    }
  }
};

TEST_F(MetadataRestoreTest, ForeignBackupIsRefusedWithoutAQuorum) {
  start_cluster_with_foreign_backup();
  replace_metadata_disks({1, 2}, make_blank_images());
  expect_refusal();
}

TEST_F(MetadataRestoreTest, ForeignBackupIsRefusedOnBlankMetadataDisks) {
  start_cluster_with_foreign_backup();
  replace_metadata_disks({0, 1, 2}, make_blank_images());
  expect_refusal();
}

TEST_F(MetadataRestoreTest, OwnBackupIsAcceptedAfterABlankStorageDiskJoinedBlankMetadata) {
  start_cluster();
  back_up();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  restart_nodes(NodeRole::kMetadata, make_blank_images());
  cluster->get_node(NodeRole::kStorage, 0).disk->restore_image(make_blank_images().front());
  get_process(NodeRole::kStorage).restart();
  run_for(5s);
  restart_nodes(NodeRole::kStorage);
  run_for(5s);
  restart_client();
  execute(execute_recovery, execute(plan_metadata_restore, &backup));
  EXPECT_THAT(list_volume_names(), testing::ElementsAre(kVolume));
}

TEST_F(MetadataRestoreTest, ForcedQuorumTakesOnlyTheBlankGroupsFromTheBackup) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  back_up();
  ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  replace_metadata_disks({0, 1, 2}, make_blank_images());
  run_for(10s);
  restart_client();
  const RecoveryPlan plan = execute(plan_forced_quorum, &backup);
  EXPECT_EQ(plan.groups.size(), 2);
  execute(execute_recovery, plan);
  EXPECT_EQ(read_block(connect(uri), 0), make_block('b'));
  EXPECT_THAT(list_volume_names(), testing::UnorderedElementsAre(kVolume, "remote"));
}

class RestoredLossTest : public MetadataRestoreTest {
 protected:
  // Restores a map whose only segment was deleted after the backup.
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    back_up();
    destage_volume();
  }

  void restore_and_resume() {
    restore_onto_blank_disks();
    run_for(10s);
    execute(resume_reclamation);
    ASSERT_EQ(execute(check_cluster, {}).missing_fragment_count, kFragmentCount);
  }

  size_t count_substitutes() {
    const proto::Membership membership = run(load_membership(cluster->make_context())).value();
    return std::ranges::count_if(membership.storage_nodes(), [](const auto& node) {
      return node.info().substitution_time() != 0;
    });
  }
};

TEST_F(RestoredLossTest, FragmentsThatWereDeletedAfterTheBackupMakeNoDiskAnOldCopy) {
  restart_nodes(NodeRole::kStorage);
  restore_and_resume();
  EXPECT_EQ(count_substitutes(), 0);

  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  EXPECT_EQ(count_substitutes(), 0);
}

TEST_F(RestoredLossTest, RestartDirectlyAfterTheResumptionMakesNoDiskAnOldCopy) {
  restart_nodes(NodeRole::kStorage);
  restore_onto_blank_disks();
  execute(resume_reclamation);
  EXPECT_EQ(execute(check_cluster, {}).missing_fragment_count, kFragmentCount);

  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  EXPECT_EQ(count_substitutes(), 0);
}

TEST_F(RestoredLossTest, ResumptionWaitsUntilTheNodesHaveListedTheirReferences) {
  const Instant end_time = cluster->get_simulator().get_time() + 20s;
  const simulation::MessageInterceptor interceptor(
      *cluster, [&](const simulation::InterceptedMessage& message) {
        if (message.method_id != methods::kListReferences.id ||
            cluster->get_simulator().get_time() >= end_time) {
          message.deliver();
        }
      });
  restore_onto_blank_disks();
  ASSERT_LT(cluster->get_simulator().get_time(), end_time);
  execute(resume_reclamation);

  run_for(2min);
  EXPECT_EQ(count_substitutes(), 0);
}

// A known issue: see journal/bugs/restore-marks-old-copies.md.
TEST_F(RestoredLossTest, NodesThatAreDownThroughoutTheSuspensionAreNoOldCopies) {
  // Of these 4 nodes, at least one has held a fragment of the segment.
  const std::vector<size_t> indexes{0, 1, 2, 3};
  for (const size_t index : indexes) {
    get_process(NodeRole::kStorage, index).crash();
  }
  restore_onto_blank_disks();
  run_for(10s);
  execute(resume_reclamation);
  for (const size_t index : indexes) {
    get_process(NodeRole::kStorage, index).restart();
  }
  run_for(10s);

  const size_t substitute_count = count_substitutes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(substitute_count, 0), "substitute_count");
}

TEST_F(RestoredLossTest, OldCopyIsRecognizedAfterTheRestore) {
  restore_and_resume();
  const auto images = save_images(NodeRole::kStorage);
  create_volume("later");
  ASSERT_TRUE(write_block(open_volume("later"), 0, 'b'));

  restart_nodes(NodeRole::kStorage, images);
  run_for(10s);
  EXPECT_EQ(count_substitutes(), kFragmentCount);
}

class RestoredChunkLossTest : public RestoredLossTest {
 protected:
  // Restores a map without segments, whose only chunk was deleted after the backup.
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    destage_volume();
    back_up();
    execute(delete_volumes, {kVolume});
    run_for(60s);
  }
};

TEST_F(RestoredChunkLossTest, ChunkThatWasDeletedAfterTheBackupMakesNoDiskAnOldCopy) {
  restart_nodes(NodeRole::kStorage);
  restore_and_resume();
  EXPECT_EQ(count_substitutes(), 0);

  restart_nodes(NodeRole::kStorage);
  run_for(10s);
  EXPECT_EQ(count_substitutes(), 0);

  execute(delete_volumes, {kVolume});
  run_for(60s);
  expect_healthy();
  EXPECT_THAT(get_status().warnings, testing::Each(testing::Not(testing::HasSubstr("exchanged"))));
}

TEST_F(MetadataRestoreTest, ScheduleExpiresNoSnapshotWhileReclamationIsSuspended) {
  start_cluster();
  proto::SnapshotSchedule::Settings settings;
  settings.set_name("minutely");
  settings.set_interval_seconds(60);
  settings.set_keep_count(1);
  ASSERT_TRUE(run(
      cluster->make_context().cluster.get_cluster_group().call(methods::kSetSchedule, settings)));
  const auto count_snapshots = [this] { return execute(list_snapshots, kVolume).size(); };
  run_for(70s);
  ASSERT_EQ(count_snapshots(), 1);
  back_up();
  execute(execute_recovery, execute(plan_metadata_restore, &backup));
  run_for(70s);
  EXPECT_GE(count_snapshots(), 2);
  execute(resume_reclamation);
  run_for(70s);
  EXPECT_EQ(count_snapshots(), 1);
}

}  // namespace
}  // namespace caldera::management
