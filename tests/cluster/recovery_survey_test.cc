// Recoveries and diagnoses whose survey of the replicas is incomplete, or includes former members.
#include <map>

#include "cluster/grown_cluster_fixture.h"
#include "management/membership.h"
#include "management/recovery/replica_survey.h"
#include "management/schedules.h"
#include "metadata/shard/shard_state_machine.h"

namespace caldera::management {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;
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

  void erase_first_nodes_and_roll_back_remote_shard() {
    const nbd::Uri uri = start_cluster_with_remote_shard();
    const Images old_images = save_images();
    ASSERT_TRUE(write_block(connect(uri), 1, 'b'));
    back_up();
    erase_disks(kFirstNodes);
    replace_metadata_disks(kShardNodes, old_images);
    restart_nodes(NodeRole::kGateway);  // It would halt the shard.
  }

  // As if the only node that has received the backup of shard 1 had failed.
  void restore_only_cluster_group() {
    Context context = cluster->make_context();
    RecoveryPlan plan = run(plan_forced_quorum(context, &backup)).value();
    plan.groups.resize(1);
    context.deadline = cluster->get_client().get_clock().get_time() + 10s;
    ASSERT_FALSE(run(execute_recovery(context, std::move(plan))));
    restart_client();
  }

  // Each election appends entries, also to the log of a halted group.
  void extend_logs() {
    for (int restart_count = 0; restart_count < 30; ++restart_count) {
      apply_to_nodes(kFirstNodes, &Process::restart);
      run_for(5s);
    }
  }

  // Leaves only node 0 running. It has restarted with an uncommitted last entry of shard 1.
  void leave_uncommitted_entry() {
    for (Duration uptime = 50ms; uptime < 5s; uptime += 10ms) {
      apply_to_nodes(kFirstNodes, &Process::restart);
      run_for(uptime);
      apply_to_nodes(kFirstNodes, &Process::crash);
      apply_to_nodes({0}, &Process::restart);
      restart_client();
      run_for(1s);
      const ReplicaSurvey survey = run(survey_replicas(cluster->make_context()));
      const raft::proto::ReplicaReport* const replica = survey.find_newest_replicas().at(1);
      if (replica->commit_index() < replica->last_index()) {
        return;
      }
    }
    FAIL() << "node 0 has written its commit index before every crash";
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
  erase_first_nodes_and_roll_back_remote_shard();

  const Status status = try_recover_from_backup();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("shard 2 was rolled back"));
  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));  // Only the backup has it.
}

TEST_F(RecoverySurveyTest, TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition) {
  erase_first_nodes_and_roll_back_remote_shard();
  ASSERT_FALSE(try_recover_from_backup());

  const RecoveryPlan plan = execute(plan_forced_quorum, &backup);
  run_for(5s);  // The operator reads the plan.
  execute(execute_recovery, plan);
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));
}

// The parameter delays the first command, in milliseconds. With some delays, the repetition is
// planned before the cluster group or shard 1 has stored the failed generation on its witnesses.
class RepeatedRecoveryTest : public RecoverySurveyTest, public testing::WithParamInterface<int> {};

TEST_P(RepeatedRecoveryTest, IsNotSupersededByTheFailedOne) {
  erase_first_nodes_and_roll_back_remote_shard();
  run_for(GetParam() * 1ms);
  ASSERT_FALSE(try_recover_from_backup());

  const RecoveryPlan plan = execute(plan_forced_quorum, &backup);
  run_for(5s);  // The operator reads the plan.
  const Status status = run(execute_recovery(cluster->make_context(), plan));
  ASSERT_TRUE(status) << status.error().message;
  EXPECT_EQ(read_block(open_volume("remote"), 1), make_block('b'));
}

INSTANTIATE_TEST_SUITE_P(Delays, RepeatedRecoveryTest, testing::Range(23, 50 * 23, 23));

// The parameter lists the nodes of the later shard that are down during the first command.
class SilentWitnessesTest : public AbandonedReplicaTest {};

TEST_P(SilentWitnessesTest, ARecoveryOmitsNoShardThatTheBackupLacks) {
  start_small_cluster();
  back_up();
  proto::SetGroupLayoutsRequest request;
  proto::GroupLayout& layout = *request.add_groups();
  layout.set_id(2);
  layout.set_layout_version(1);
  for (const size_t index : kShardNodes) {  // The backup lacks their new addresses.
    const Address address = get_process(NodeRole::kMetadata, index).get_address(7001);
    reconfigure_node(index, address, {get_address(0), get_address(1), get_address(2)});
    layout.add_replica_addresses(format_address(address));
  }
  run_for(5s);
  ASSERT_TRUE(run(cluster->make_context().cluster.get_cluster_group().call(
      methods::kSetGroupLayouts, request)));
  execute(wait_until_groups_converged);
  create_volume("remote");
  ASSERT_TRUE(write_block(open_volume("remote"), 0, 'r'));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.crash();
  }
  apply_to_nodes(GetParam(), &Process::crash);
  // The blank nodes have no heartbeat of the shard's nodes yet.
  cluster->get_simulator().get_links().partition({"metadata-0", "metadata-1", "metadata-2"},
                                                 {"metadata-3", "metadata-4", "metadata-5"});
  erase_disks(kFirstNodes);

  const Result<RecoveryPlan> plan = run(plan_forced_quorum(cluster->make_context(), &backup));
  ASSERT_FALSE(plan) << "group_count=" << plan->request.groups_size();
  EXPECT_THAT(plan.error().message, HasSubstr("start the storage nodes"));

  cluster->get_simulator().get_links().heal();
  restart_nodes(NodeRole::kStorage);
  apply_to_nodes(GetParam(), &Process::restart);
  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(read_block(open_volume("remote"), 0), make_block('r'));
}

INSTANTIATE_TEST_SUITE_P(DeadNodes, SilentWitnessesTest,
                         testing::Values(std::vector<size_t>{}, std::vector<size_t>{3, 4, 5}));

TEST_F(RecoverySurveyTest, RunningStorageNodesAtUnknownAddressesDoNotPreventAPlan) {
  start_small_cluster();
  back_up();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  erase_disks(kFirstNodes);
  // Their addresses in the backup do not answer, as after a change of the network.
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    cluster->get_simulator().get_links().partition({cluster->get_client().get_name()},
                                                   {node->get_name()});
  }
  run_for(10s);

  EXPECT_THAT(execute(plan_forced_quorum, &backup).consequences,
              Contains(HasSubstr("to exclude a shard 2")));
}

TEST_F(RecoverySurveyTest, ARestoreReportsNoLossOfShardsThatOnlyTheBlankClusterHas) {
  start_small_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  erase_disks({0, 1, 2, 3, 4, 5, 6});
  for (const size_t index : kFirstNodes) {  // They form 4 shards.
    reconfigure_node(index, get_address(index), {get_address(0), get_address(1), get_address(2)});
  }
  run_for(10s);

  const RecoveryPlan plan = execute(plan_metadata_restore, &backup);
  ASSERT_EQ(plan.groups.size(), 5);
  EXPECT_THAT(plan.consequences, Not(Contains(HasSubstr("VOLUMES ARE LOST"))));
  execute(execute_recovery, plan);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(RecoverySurveyTest, ARepeatedRecoveryIgnoresTheShardOfTheBlankCluster) {
  start_small_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  erase_disks(kFirstNodes);
  run_for(10s);
  restore_only_cluster_group();

  ASSERT_TRUE(try_recover_from_backup());
  ASSERT_THAT(list_volume_names(), Contains(kVolume));
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(RecoverySurveyTest, ABackupIsPreferredToARestartedBlankShardWithALongerLog) {
  start_small_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  erase_disks(kFirstNodes);
  extend_logs();
  leave_uncommitted_entry();
  restore_only_cluster_group();

  ASSERT_TRUE(try_recover_from_backup());
  ASSERT_THAT(list_volume_names(), Contains(kVolume));
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(RecoverySurveyTest, ABackupIsPreferredToARestartedOldDiskWithALongerLog) {
  start_small_cluster();
  const Images old_images = save_images();
  create_volume("later");
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  back_up();
  replace_metadata_disks(kFirstNodes, old_images);
  extend_logs();
  leave_uncommitted_entry();

  EXPECT_THAT(execute(plan_forced_quorum, &backup).groups,
              Each(Field(&RecoveredGroup::source, RecoverySource::kBackup)));
  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

TEST_F(RecoverySurveyTest, ABackupIsPreferredToAnOldDiskWithUnappliedEntriesAtItsIndex) {
  start_small_cluster();
  const Images old_images = save_images();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  std::map<uint64_t, std::string> files_by_index;  // Of the last command of shard 1.
  for (int count = 0; count < 300; ++count) {
    create_snapshot(std::to_string(count));
    back_up();
    ShardStateMachine machine(ShardId(1));
    ASSERT_TRUE(load_group_state(machine, backup.pieces.at(1)));
    files_by_index[machine.get_state().applied_index] = backup_file;
  }
  replace_metadata_disks(kFirstNodes, old_images);
  restart_nodes(NodeRole::kGateway);
  for (backup_file.clear(); backup_file.empty();) {
    ASSERT_NO_FATAL_FAILURE(leave_uncommitted_entry());
    const ReplicaSurvey survey = run(survey_replicas(cluster->make_context()));
    const raft::proto::ReplicaReport& replica = *survey.find_newest_replicas().at(1);
    const auto file = files_by_index.lower_bound(replica.first_unapplied_command_index());
    ASSERT_NE(file, files_by_index.end());
    if (replica.has_first_unapplied_command_index() && file->first <= replica.last_index()) {
      backup_file = file->second;
    }
  }
  backup = parse_metadata_backup(backup_file).value();

  EXPECT_EQ(execute(plan_forced_quorum, &backup).groups.at(1).source, RecoverySource::kBackup);
  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
}

// The parameter lists the nodes that stay down.
class OldClusterGroupTest : public AbandonedReplicaTest {};

TEST_P(OldClusterGroupTest, ALaterBackupOfTheSameGenerationIsPreferred) {
  start_small_cluster();
  const Images old_images = save_images();
  execute(set_schedule, {.name = "daily", .keep_count = 1});
  back_up();
  replace_metadata_disks(kFirstNodes, old_images);
  apply_to_nodes(GetParam(), &Process::crash);
  restart_client();

  ASSERT_TRUE(try_recover_from_backup());
  EXPECT_EQ(execute(list_schedules).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(DeadNodes, OldClusterGroupTest,
                         testing::Values(std::vector<size_t>{}, std::vector<size_t>{0, 1}));

TEST_F(RecoverySurveyTest, ARestartedReplicaThatIncludesTheBackupIsPreferred) {
  start_small_cluster();
  back_up();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  apply_to_nodes(kFirstNodes, &Process::crash);  // Before the commit index is written.
  apply_to_nodes({0, 1}, &Process::restart);
  restart_client();
  run_for(3s);

  EXPECT_THAT(execute(plan_forced_quorum, &backup).groups,
              Each(Field(&RecoveredGroup::source, RecoverySource::kReplica)));
  ASSERT_TRUE(try_recover_from_backup());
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

class ReplacementAfterRecoveryTest : public RecoverySurveyTest {
 protected:
  // Forces a quorum without nodes 1 and 2, and starts to replace node `index` by node 3.
  void start_replacement(size_t index, bool is_new_node_running = true) {
    GatewayFixture::start_cluster({.spare_metadata_node_count = 1});
    execute(wait_until_groups_converged);
    apply_to_nodes({1, 2}, &Process::crash);
    run_for(10s);
    force_quorum();
    run_for(10s);
    previous_groups = execute(list_metadata_groups);
    if (!is_new_node_running) {  // It answers the command, but never the leader.
      cluster->get_simulator().get_links().partition({"metadata-3"}, {"metadata-0"});
    }
    execute(move_metadata_replicas, get_process(NodeRole::kMetadata, index).get_name(),
            get_process(NodeRole::kMetadata, 3).get_name());
    if (!is_new_node_running) {
      apply_to_nodes({3}, &Process::crash);
    }
  }

  Status wait_for_replacement() {
    Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 60s;
    return run(wait_until_change_finished(context, previous_groups));
  }

  void expect_voters(const Indexes& indexes) {
    for (const ShardId group : {ShardId(0), ShardId(1)}) {
      std::vector<std::string> voters;
      const proto::GroupHealth health = execute(load_group_health, group);
      std::ranges::transform(health.voters(), std::back_inserter(voters),
                             &proto::GroupHealth::Voter::address);
      EXPECT_THAT(voters, testing::UnorderedElementsAreArray(format_addresses(indexes)));
    }
  }

  std::vector<GroupInfo> previous_groups;
};

TEST_F(ReplacementAfterRecoveryTest, AReplacementFinishesBesideAnotherDeadMember) {
  start_replacement(1);

  ASSERT_TRUE(wait_for_replacement());
  expect_voters({0, 3});
}

TEST_F(ReplacementAfterRecoveryTest, AReplacementWaitsForItsNewNode) {
  start_replacement(1, false);

  EXPECT_FALSE(wait_for_replacement());
}

TEST_F(ReplacementAfterRecoveryTest, AVoterLeavesBesideADeadMember) {
  start_replacement(0);

  ASSERT_TRUE(wait_for_replacement());
  expect_voters({3});
  apply_to_nodes({0}, &Process::crash);
  EXPECT_TRUE(write_block(open_volume(), 0, 'a'));
  apply_to_nodes({1, 2}, &Process::restart);
  execute(wait_until_groups_converged);
  expect_voters({1, 2, 3});
}

// The layout lists node 0 as leaving until the dead members are replaced. It is the only running
// node in `metadata_addresses`.
TEST_F(ReplacementAfterRecoveryTest, AVoterThatHasLeftRedirectsNewClients) {
  start_replacement(0);
  ASSERT_TRUE(wait_for_replacement());
  const auto can_list_volumes = [this] {
    run_for(10s);
    restart_client();
    Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 15s;
    return run(list_volumes(context)).has_value();
  };

  EXPECT_TRUE(can_list_volumes());
  apply_to_nodes({0}, &Process::restart);
  EXPECT_TRUE(can_list_volumes());
}

TEST_F(ReplacementAfterRecoveryTest, AVoterStaysUntilItsOwnSuccessorVotes) {
  start_replacement(0, false);
  apply_to_nodes({1, 2}, &Process::restart);

  EXPECT_FALSE(wait_for_replacement());
  expect_voters({0, 1, 2});
}

}  // namespace
}  // namespace caldera::management
