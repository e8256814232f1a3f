// Old disks elect a leader that also writes to the disks that were not exchanged.
#include <ranges>

#include "cluster/metadata_loss_fixture.h"
#include "management/attachments.h"
#include "management/recovery/quorum_diagnosis.h"
#include "management/recovery/recovery.h"
#include "raft/methods.h"

namespace caldera {
namespace {

using management::Health;

class ReturnedDisksTest : public MetadataLossFixture {
 protected:
  static constexpr size_t kQuorumSize = 4;

  void stop_metadata_nodes(size_t first_index = 0) {
    for (simulation::Node* node :
         cluster->get_nodes(NodeRole::kMetadata) | std::views::drop(first_index)) {
      node->process.crash();
    }
  }

  void vacate_members(size_t count) {
    voter_count_ = kMetadataNodeCount - count;
    if (count != 0) {
      stop_metadata_nodes(voter_count_);
      run_for(30s);
    }
  }

  // Restarts all metadata nodes that are not vacated, the first `count` of them on `images`.
  void mount_disks(const Images& images, size_t count) {
    restart_nodes(NodeRole::kMetadata,
                  {images.begin(), images.begin() + static_cast<ptrdiff_t>(count)});
    stop_metadata_nodes(voter_count_);
  }

  // Only the first 4 nodes store an acknowledged write of 'c', and all stop after `delay`. These 4
  // then run on older disks. Returns their current ones. The last `vacancy_count` nodes are vacated
  // before the older disks are copied, and stay down.
  Images fork_without_last_write(Duration delay, bool has_witnesses = true,
                                 size_t vacancy_count = 0) {
    start_cluster();
    nbd::Client& client = connect(volume_uri);
    EXPECT_TRUE(write_block(client, 0, 'a'));
    vacate_members(vacancy_count);
    run_for(1s);
    const Images old_images = save_images();
    EXPECT_TRUE(write_block(client, 0, 'b'));
    run_for(10s);
    stop_metadata_nodes(kQuorumSize);
    EXPECT_TRUE(write_block(client, 0, 'c'));
    run_for(delay);
    stop_metadata_nodes();
    Images current_images = save_images();
    if (!has_witnesses) {
      for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
        node->process.crash();
      }
    }
    restart_nodes(NodeRole::kGateway);
    mount_disks(old_images, kQuorumSize);
    run_for(10s);
    return current_images;
  }

  void expect_block(char value) {
    run_for(60s);
    ASSERT_THAT(get_status().problems, testing::IsEmpty());
    EXPECT_EQ(read_block(connect(volume_uri), 0), make_block(value));
  }

  void expect_block_after_forced_quorum(char value) {
    expect_problem(Health::kUnavailable, "'caldera metadata force-quorum'");
    management::Context context = cluster->make_context();
    context.deadline = cluster->get_client().get_clock().get_time() + 30s;
    const auto plan = run(management::plan_forced_quorum(context, nullptr));
    ASSERT_TRUE(plan) << plan.error().message;
    ASSERT_TRUE(run(management::execute_recovery(context, *plan)));
    EXPECT_EQ(read_block(connect(attach_volume(kVolume)), 0), make_block(value));
  }

  raft::proto::ReplicaReport load_shard_report(const simulation::Node& node) {
    raft::proto::HostReportRequest request;
    request.set_group(1);
    return run(cluster->make_context().cluster.get_rpc().call(node.process.get_address(),
                                                              raft::kGetHostReport, request))
        .value()
        .body.replicas(0);
  }

  // Only the shard's leader, which this returns, stores the write of 'b'.
  simulation::Node& start_unreplicated_write(nbd::Client& client, const Reply*& reply) {
    simulation::Node& leader = cluster->get_node(cluster->get_monitor().get_last_commit_host());
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      if (node != &leader) {
        get_links().block_link(leader.get_name(), node->get_name());
      }
    }
    reply = &start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
    run_for(30ms);
    return leader;
  }

  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  size_t voter_count_ = kMetadataNodeCount;
};

// The parameter is the time from the last write to the power loss.
class LastWriteTest : public ReturnedDisksTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, LastWriteTest, testing::Values(20, 500));

TEST_P(LastWriteTest, SurvivesTheReturnOfAllDisks) {
  const Images current_images = fork_without_last_write(GetParam() * 1ms);
  expect_problem(Health::kUnavailable, "was rolled back");
  mount_disks(current_images, kQuorumSize);
  expect_block('c');
  EXPECT_GE(get_counter("log.raft_fork_abandoned"), kMetadataNodeCount - kQuorumSize);
}

TEST_P(LastWriteTest, SurvivesAForkThatNoWitnessHasHalted) {
  const Images current_images = fork_without_last_write(GetParam() * 1ms, /*has_witnesses=*/false);
  mount_disks(current_images, kQuorumSize);
  restart_nodes(NodeRole::kStorage);
  expect_block('c');
}

TEST_P(LastWriteTest, SurvivesAReturnInStages) {
  const Images current_images = fork_without_last_write(GetParam() * 1ms);
  for (size_t index = 0; index < kQuorumSize; ++index) {
    EXPECT_EQ(get_counter("log.raft_fork_abandoned"), 0);
    replace_metadata_disk(index, current_images);
    restart_nodes(NodeRole::kMetadata);
    run_for(10s);
  }
  expect_block('c');
}

// After 20 ms, the returned disk has the write, but not yet its commit index.
TEST_P(LastWriteTest, SurvivesAForcedQuorumIfOneCurrentDiskReturns) {
  mount_disks(fork_without_last_write(GetParam() * 1ms), 1);
  run_for(40s);
  expect_block_after_forced_quorum('c');
}

// A leader of release 0.4.0 does not list the voters of its recovery election.
TEST_F(ReturnedDisksTest, ARecoveryPrefersTheLastWriteToAForkWithoutAVoterList) {
  mount_disks(fork_without_last_write(20ms), 1);
  run_for(40s);
  management::ReplicaSurvey survey = run(management::survey_replicas(cluster->make_context()));
  for (auto& host : std::views::values(survey.hosts)) {
    for (raft::proto::ReplicaReport& replica : *host.value().mutable_replicas()) {
      std::ranges::for_each(*replica.mutable_term_starts(),
                            &raft::proto::LogPrefix::TermStart::clear_election);
    }
  }

  const Address current_disk_address = get_process(NodeRole::kMetadata, 0).get_address();
  EXPECT_EQ(survey.find_newest_replicas().at(1),
            survey.find_replica(format_address(current_disk_address), 1));
}

// The fork needs the current disks, which ignore it, and are too few to replace it.
TEST_P(LastWriteTest, SurvivesThreeCurrentDisksBesideABlankOne) {
  Images images = fork_without_last_write(GetParam() * 1ms);
  images[kQuorumSize - 1] = make_blank_images().front();
  mount_disks(images, kQuorumSize);
  run_for(40s);

  // The groups that were idle only wait for the blank disk.
  const Address address = get_process(NodeRole::kMetadata, kQuorumSize - 1).get_address();
  ASSERT_TRUE(
      run(management::declare_replicas_lost(cluster->make_context(), {format_address(address)})));
  run_for(40s);
  expect_block_after_forced_quorum('c');
}

// The fork needs the current disks, so many terms end without an entry.
TEST_F(ReturnedDisksTest, AForcedQuorumDoesNotWaitForTheBackoffOfFailedElections) {
  mount_disks(fork_without_last_write(20ms, /*has_witnesses=*/true, /*vacancy_count=*/1), 3);
  restart_nodes(NodeRole::kMetadata);
  run_for(40s);
  expect_block_after_forced_quorum('c');
}

// The reports of the other voters do not reach a returned replica in time.
TEST_F(ReturnedDisksTest, LastWriteSurvivesAReturnInStagesOnSlowLinks) {
  const Images current_images = fork_without_last_write(20ms, /*has_witnesses=*/false);
  for (size_t index = 0; index < kQuorumSize; ++index) {
    get_links().set_host_delay(get_process(NodeRole::kMetadata, index).get_name(), 350ms);
    replace_metadata_disk(index, current_images);
    run_for(10s);
    get_links().heal();
  }
  restart_nodes(NodeRole::kMetadata);
  restart_nodes(NodeRole::kStorage);
  expect_block('c');
}

TEST_F(ReturnedDisksTest, APowerLossWithoutOldDisksEmptiesNoReplica) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  for (int delay = 0; delay < 20; ++delay) {
    const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'a');
    run_for(delay * 100us);
    restart_nodes(NodeRole::kMetadata);
    run_for(delay * 10ms);
    restart_nodes(NodeRole::kMetadata);
    ASSERT_TRUE(wait_for_reply(reply));
  }
  expect_block('a');
  EXPECT_EQ(get_counter("log.raft_fork_abandoned"), 0);
}

// The parameters are the number of vacated members, the number of disks that return together, and
// whether the storage nodes run during the fork.
class VacancyTest : public ReturnedDisksTest,
                    public testing::WithParamInterface<std::tuple<size_t, size_t, bool>> {};

INSTANTIATE_TEST_SUITE_P(Stages, VacancyTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(1, 2),
                                          testing::Bool()));

TEST_P(VacancyTest, LastWriteSurvivesAReturnInStages) {
  const auto [vacancy_count, stage_size, has_witnesses] = GetParam();
  const Images current_images = fork_without_last_write(20ms, has_witnesses, vacancy_count);
  for (size_t index = 0; index < kQuorumSize; ++index) {
    replace_metadata_disk(index, current_images);
    if ((index + 1) % stage_size == 0) {
      mount_disks({}, 0);
      run_for(10s);
    }
  }
  restart_nodes(NodeRole::kMetadata);
  restart_nodes(NodeRole::kStorage);
  expect_block('c');
}

// The parameter is the number of vacated members.
class VacancyPowerLossTest : public ReturnedDisksTest,
                             public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(Vacancies, VacancyPowerLossTest, testing::Values(1, 2, 3));

TEST_P(VacancyPowerLossTest, RecoversWithoutAnOperator) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  vacate_members(GetParam());
  for (int delay = 0; delay < 20; ++delay) {
    const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'a');
    run_for(delay * 100us);
    mount_disks({}, 0);
    run_for(delay * 10ms);
    mount_disks({}, 0);
    ASSERT_TRUE(wait_for_reply(reply));
  }
  EXPECT_EQ(read_block(client, 0), make_block('a'));
}

// The former leader holds an entry that no other voter has, and the remaining voters need it.
TEST_F(ReturnedDisksTest, ANodeThatWasDeclaredLostFollowsALeaderThatReplacementsElected) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  vacate_members(3);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  const Reply* reply = nullptr;
  const simulation::Node& leader = start_unreplicated_write(client, reply);
  raft::proto::LostReplicas declaration;
  declaration.add_replica_ids(load_shard_report(leader).hard_state().replica_id());
  stop_metadata_nodes();
  get_links().heal();

  // The replacements are slow, so the power fails again before any of them is a voter.
  const auto nodes = cluster->get_nodes(NodeRole::kMetadata);
  for (simulation::Node* node : nodes | std::views::drop(kQuorumSize)) {
    get_links().set_host_delay(node->get_name(), 100ms);
  }
  restart_nodes(NodeRole::kMetadata);
  leader.process.crash();
  run_for(5s);
  const simulation::Node& voter = *nodes[nodes[0] == &leader ? 1 : 0];
  const uint64_t last_term = load_shard_report(voter).last_term();
  for (const simulation::Node* node : nodes | std::views::take(kQuorumSize)) {
    ASSERT_TRUE(node == &leader ||
                run(cluster->make_context().cluster.get_rpc().call(
                    node->process.get_address(), raft::kDeclareLost, declaration)));
  }
  for (int poll_count = 0; load_shard_report(voter).last_term() == last_term; ++poll_count) {
    ASSERT_LT(poll_count, 1000);
    run_for(10ms);
  }

  get_links().heal();
  restart_nodes(NodeRole::kMetadata);
  ASSERT_TRUE(wait_for_reply(*reply));
  expect_block('b');
}

// The fork commits that proposal, which the current disks have replaced.
TEST_F(ReturnedDisksTest, ANodeThatKeepsAForkWithADroppedProposalCatchesUp) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(10s);
  const Reply* reply = nullptr;
  const simulation::Node& leader = start_unreplicated_write(client, reply);
  const Images old_images = save_images();
  leader.process.crash();
  ASSERT_TRUE(wait_for_reply(*reply));
  get_links().heal();
  leader.process.restart();
  ASSERT_TRUE(write_block(client, 0, 'c'));
  run_for(10s);
  const Images current_images = save_images();

  restart_nodes(NodeRole::kMetadata, old_images);
  run_for(10s);
  expect_problem(Health::kUnavailable, "was rolled back");
  mount_disks(current_images, kMetadataNodeCount - 1);
  expect_block('c');
}

}  // namespace
}  // namespace caldera
