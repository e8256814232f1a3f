// A generation is unique, and has no effect until the cluster group has recorded it.
#include "cluster/grown_cluster_fixture.h"
#include "management/schedules.h"
#include "metadata/recovery/recovery_methods.h"

namespace caldera::management {
namespace {

// The parameter is the number of groups that the interrupted command has started.
class InterruptedRecoveryTest : public GrownClusterFixture,
                                public testing::WithParamInterface<size_t> {
 protected:
  // Stops the command and the source node of the last started group. Returns that node's index.
  size_t interrupt_forced_quorum(void (Process::*stop)() = &Process::crash) {
    const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
    const std::string counter = "log.raft_checkpoint_installed";
    const uint64_t expected_count = get_counter(counter) + GetParam();
    std::optional<Status> status;
    cluster->get_client().spawn(
        store_result(execute_recovery(cluster->make_context(), plan), status));
    EXPECT_TRUE(cluster->run_until([&] { return get_counter(counter) == expected_count; }, 10s));
    restart_client();
    const std::vector<std::string> addresses = format_addresses({0, 1, 2});
    const size_t index =
        std::ranges::find(addresses, plan.groups.at(plan.groups.size() - GetParam()).address) -
        addresses.begin();
    apply_to_nodes({index}, stop);
    return index;
  }
};

TEST_P(InterruptedRecoveryTest, RepeatedCommandStartsAnotherGeneration) {
  start_cluster();
  replace_metadata_disks({3, 4, 5, 6}, make_blank_images());
  run_for(5s);
  const size_t source_index = interrupt_forced_quorum();
  ASSERT_EQ(force_quorum().request.generation(), 2);
  nbd::Client& client = open_volume();
  ASSERT_TRUE(write_block(client, 0, 'b'));
  apply_to_nodes({source_index}, &Process::restart);
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(client, 0), make_block('b'));
}

TEST_P(InterruptedRecoveryTest, AbandonedGenerationYieldsToTheWorkingGroup) {
  start_cluster();
  create_volume("second");
  const std::array uris{volume_uri, attach_volume("second")};
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::crash);
  run_for(5s);
  const size_t source_index = interrupt_forced_quorum();
  apply_to_nodes({3, 4, 5, 6}, &Process::restart);
  run_for(3s);
  execute(declare_replicas_lost, format_addresses({source_index}));
  for (const nbd::Uri& uri : uris) {
    ASSERT_TRUE(write_block(connect(uri), 0, 'b'));
  }

  apply_to_nodes({source_index}, &Process::restart);
  run_for(30s);
  ASSERT_THAT(get_status().problems, testing::IsEmpty());
  EXPECT_EQ(get_status().tolerated_metadata_failure_count, 3);
  restart_nodes(NodeRole::kGateway);
  for (const nbd::Uri& uri : uris) {
    EXPECT_EQ(read_block(connect(uri), 0), make_block('b'));
  }
}

TEST_P(InterruptedRecoveryTest, LaterForcedQuorumPrefersTheReplicasThatContinued) {
  start_cluster();
  create_volume("second");
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::crash);
  run_for(5s);
  const size_t source_index = interrupt_forced_quorum();
  apply_to_nodes({3, 4, 5, 6}, &Process::restart);
  run_for(3s);
  execute(declare_replicas_lost, format_addresses({source_index}));
  ASSERT_TRUE(write_block(open_volume("second"), 0, 'b'));
  run_for(1s);

  replace_metadata_disks({3, 4, 5, 6}, make_blank_images());
  run_for(5s);
  apply_to_nodes({source_index}, &Process::restart);
  run_for(10s);
  force_quorum();
  EXPECT_EQ(read_block(open_volume("second"), 0), make_block('b'));
}

TEST_P(InterruptedRecoveryTest, LaterBackupIsPreferredToTheAbandonedGeneration) {
  start_cluster();
  create_volume("second");
  run_for(1s);
  apply_to_nodes({3, 4, 5, 6}, &Process::crash);
  run_for(5s);
  const size_t source_index = interrupt_forced_quorum(&Process::pause);
  apply_to_nodes({3, 4, 5, 6}, &Process::restart);
  run_for(3s);
  execute(declare_replicas_lost, format_addresses({source_index}));
  for (const char* const name : {kVolume, "second"}) {
    ASSERT_TRUE(write_block(open_volume(name), 0, 'b'));
  }
  execute(set_schedule, {.name = "daily", .keep_count = 1});
  back_up();

  // Without its witnesses, the source does not learn that its generation is superseded.
  SimulatedLinks& links = cluster->get_simulator().get_links();
  const std::string source_host = get_process(NodeRole::kMetadata, source_index).get_name();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    links.partition({source_host}, {node->process.get_name()});
  }
  for (size_t index = 0; index < kMetadataNodeCount; ++index) {
    if (index != source_index) {
      replace_metadata_disk(index, make_blank_images());
    }
  }
  apply_to_nodes({source_index}, &Process::resume);
  restart_client();
  run_for(10s);
  const RecoveryPlan plan = execute(plan_forced_quorum, &backup);
  EXPECT_THAT(plan.groups,
              testing::Each(testing::Field(&RecoveredGroup::source, RecoverySource::kBackup)));
  links.heal();
  execute(execute_recovery, plan);
  EXPECT_EQ(execute(list_schedules).size(), 1);
  for (const char* const name : {kVolume, "second"}) {
    EXPECT_EQ(read_block(open_volume(name), 0), make_block('b'));
  }
}

INSTANTIATE_TEST_SUITE_P(StartedGroups, InterruptedRecoveryTest, testing::Values(1, 2, 3));

using GenerationTest = GrownClusterFixture;

TEST_F(GenerationTest, WitnessesAreAskedForTheLastGenerationWithoutAClusterLeader) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  run_for(1s);
  Images images = make_blank_images();
  images.front() = save_images().front();
  for (const uint32_t generation : {1, 2}) {
    restart_nodes(NodeRole::kMetadata, images);
    run_for(5s);
    restart_client();
    const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
    ASSERT_EQ(plan.request.generation(), generation);
    execute(execute_recovery, plan);
    EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  }
}

// The node that holds the recorded generation would overwrite any such write when it returns.
TEST_F(GenerationTest, EarlierGenerationAcknowledgesNoWriteOnceALaterOneIsRecorded) {
  nbd::Client& client = connect(start_cluster_with_remote_shard());
  apply_to_nodes({4, 5}, &Process::pause);
  run_for(5s);
  const RecoveryPlan plan = execute(plan_forced_quorum, nullptr);
  apply_to_nodes({3}, &Process::crash);
  ASSERT_TRUE(run(cluster->make_context().cluster.get_cluster_group().call(methods::kBeginRecovery,
                                                                           plan.request)));
  apply_to_nodes({4, 5}, &Process::resume);
  run_for(10s);
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'x');
  run_for(10s);
  ASSERT_FALSE(reply && *reply);
  expect_problem(Health::kUnavailable, "caldera metadata force-quorum");
  force_quorum();
  EXPECT_EQ(read_block(open_volume("remote"), 0), make_block('r'));
}

}  // namespace
}  // namespace caldera::management
