// Recoveries and diagnoses whose survey of the replicas is incomplete, or includes former members.
#include <gtest/gtest-spi.h>

#include "unit/gateway/grown_cluster_fixture.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class RecoverySurveyTest : public GrownClusterFixture {
 protected:
  void erase_disks(const Indexes& indexes) {
    replace_metadata_disks(indexes, make_blank_images());
    restart_client();
  }

  Status try_recover_from_backup() {
    run_for(10s);
    Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 5min;
    ASSIGN_OR_RETURN(RecoveryPlan plan, run(plan_forced_quorum(context, &backup)));
    return run(execute_recovery(context, std::move(plan)));
  }

  const Indexes kFirstNodes{0, 1, 2};
  const Indexes kShardNodes{3, 4, 5};
};

class AbandonedReplicaTest : public RecoverySurveyTest,
                             public testing::WithParamInterface<std::vector<size_t>> {};

TEST_P(AbandonedReplicaTest, ABackupOfALaterGenerationIsPreferred) {
  start_cluster_with_remote_shard();
  back_up();
  apply_to_nodes(kShardNodes, &Process::crash);
  ASSERT_TRUE(try_recover_from_backup());
  execute(resume_reclamation);
  apply_to_nodes(GetParam(), &Process::restart);
  run_for(10s);
  ASSERT_TRUE(write_block(open_volume("remote"), 1, 'b'));
  back_up();
  erase_disks({0, 1, 2, 6});

  const Status status = try_recover_from_backup();
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));
}

INSTANTIATE_TEST_SUITE_P(ReturnedNodes, AbandonedReplicaTest,
                         testing::Values(std::vector<size_t>{3}, std::vector<size_t>{3, 4, 5}));

TEST_F(RecoverySurveyTest, ARollbackThatThePlanCouldNotSeeEndsTheCommand) {
  const nbd::Uri uri = start_cluster_with_remote_shard();
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(uri), 1, 'b'));
  back_up();
  erase_disks(kFirstNodes);
  replace_metadata_disks(kShardNodes, old_images);
  restart_nodes(NodeRole::kGateway);  // It would halt the shard.

  const Status status = try_recover_from_backup();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("shard 2 was rolled back"));
  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));  // Only the backup has it.
}

TEST_F(RecoverySurveyTest, ARepeatedRecoveryIgnoresTheShardOfTheBlankCluster) {
  start_small_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  erase_disks(kFirstNodes);
  run_for(10s);
  // As if the only node that has received shard 1 had failed.
  Context context = cluster->make_context();
  RecoveryPlan plan = run(plan_forced_quorum(context, &backup)).value();
  plan.groups.resize(1);
  context.deadline = cluster->get_client().get_clock().get_time() + 10s;
  ASSERT_FALSE(run(execute_recovery(context, std::move(plan))));
  restart_client();

  ASSERT_TRUE(try_recover_from_backup());
  ASSERT_THAT(list_volume_names(), Contains(kVolume));
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(RecoverySurveyTest, DiscardedReplicasDoNotCountAsBlank) {
  start_small_cluster();
  const proto::GroupLayout layout = cluster->make_context().cluster.get_group_layouts().at(1);
  add_shard(1, kShardNodes, layout.layout_version() + 1);
  run_for(10s);
  apply_to_nodes({0, 1}, &Process::crash);
  restart_client();
  run_for(10s);

  const auto problems = run(diagnose_metadata_groups(cluster->make_context()));
  EXPECT_THAT(problems, Contains(HasSubstr("do not answer")));
  EXPECT_THAT(problems, Not(Contains(HasSubstr("blank"))));
}

// A known issue.
TEST_F(RecoverySurveyTest, AReplacementFinishesBesideAnotherDeadMember) {
  GatewayFixture::start_cluster({.spare_metadata_node_count = 1});
  execute(wait_until_groups_converged);
  apply_to_nodes({1, 2}, &Process::crash);
  run_for(10s);
  force_quorum();
  run_for(10s);
  execute(move_metadata_replicas, get_process(NodeRole::kMetadata, 1).get_name(),
          get_process(NodeRole::kMetadata, 3).get_name());
  run_for(60s);

  ClusterClient& client = cluster->make_context().cluster;
  ASSERT_TRUE(run(client.refresh_view()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client.get_group_layouts().at(0).is_converged()),
                          "is_converged");
}

}  // namespace
}  // namespace caldera::management
