// Old disks elect a leader that also writes to the disks that were not exchanged.
#include <ranges>

#include "cluster/metadata_loss_fixture.h"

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

// The fork commits that proposal, which the current disks have replaced.
TEST_F(ReturnedDisksTest, ANodeThatKeepsAForkWithADroppedProposalCatchesUp) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(10s);
  const std::string leader = cluster->get_monitor().get_last_commit_host();
  SimulatedLinks& links = cluster->get_simulator().get_links();
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
    if (node->get_name() != leader) {
      links.block_link(leader, node->get_name());
    }
  }
  const Reply& reply = start_request(client, nbd::Command::kWrite, 0, kBlockSize, 'b');
  run_for(30ms);
  const Images old_images = save_images();
  cluster->get_node(leader).process.crash();
  ASSERT_TRUE(wait_for_reply(reply));
  links.heal();
  cluster->get_node(leader).process.restart();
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
