// After a power loss, the groups restart without absent replicas if the storage nodes prove that
// the others hold every acknowledged change, and wait otherwise.
#include <set>

#include "cluster/grown_cluster_fixture.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"

namespace caldera::management {
namespace {

constexpr Duration kMaxRestartDuration = 30s;

class WitnessedRestartTest : public GrownClusterFixture {
 protected:
  SimulatedLinks& get_links() { return cluster->get_simulator().get_links(); }

  void cut_all_power() {
    for (simulation::Node& node : cluster->get_nodes()) {
      node.process.lose_power();
    }
  }

  // Starts all nodes but the metadata nodes `absent`, and the first storage nodes.
  void start_nodes_except(const Indexes& absent, size_t absent_storage_count = 0) {
    std::set<const Process*> omitted;
    for (const size_t index : absent) {
      omitted.insert(&get_process(NodeRole::kMetadata, index));
    }
    for (size_t index = 0; index < absent_storage_count; ++index) {
      omitted.insert(&get_process(NodeRole::kStorage, index));
    }
    for (simulation::Node& node : cluster->get_nodes()) {
      if (!omitted.contains(&node.process)) {
        node.process.restart();
      }
    }
  }

  void restore_image(size_t index, const Images& images) {
    cluster->get_node(NodeRole::kMetadata, index).disk->restore_image(images[index]);
  }

  void expect_restart(char content) {
    const Instant start_time = cluster->get_simulator().get_time();
    run_for(ClusterOptions().restart_delay);
    EXPECT_EQ(read_block(connect(volume_uri), 0), make_block(content));
    EXPECT_LT(cluster->get_simulator().get_time() - start_time, kMaxRestartDuration);
    EXPECT_GT(get_counter("log.restarting_without_absent_replicas"), 0);
  }

  void expect_wait(const std::string& reason) {
    run_for(2 * kMaxRestartDuration);
    expect_problem(Health::kUnavailable, reason);
    expect_problem(Health::kUnavailable, "declare-lost");
  }

  void expect_full_tolerance() {
    run_for(30s);
    EXPECT_EQ(get_counter("log.raft_group_halted"), 0);
    expect_healthy();
    EXPECT_EQ(get_status().tolerated_metadata_failure_count, 3);
  }

  // Writes the bytes 1, 2, ... to block 0, until the connection fails.
  static Task<> write_sequence(nbd::Client& client, char& acknowledged_byte) {
    for (char byte = 1; byte < 127; ++byte) {
      if (!co_await client.call(nbd::Command::kWrite, 0, kBlockSize,
                                Buffer::copy_from(to_bytes(make_block(byte))))) {
        co_return;
      }
      acknowledged_byte = byte;
    }
  }
};

TEST_F(WitnessedRestartTest, RestartsWithoutThreeMetadataNodesAndThreeStorageHosts) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  cut_all_power();
  start_nodes_except({0, 1, 2}, 3);
  run_for(5s);
  expect_problem(Health::kUnavailable, "It restarts without them if");
  expect_restart('a');
}

TEST_F(WitnessedRestartTest, RestartsWithThreeBlankDisks) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  cut_all_power();
  for (const size_t index : {0, 1, 2}) {
    restore_image(index, make_blank_images());
  }
  start_nodes_except({});
  expect_restart('a');
  expect_full_tolerance();
}

TEST_F(WitnessedRestartTest, WaitsForAllButThreeStorageHosts) {
  start_cluster();
  ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
  cut_all_power();
  start_nodes_except({6}, 4);
  expect_wait("4 storage hosts do not answer (storage-0, storage-1, storage-2, storage-3)");
  get_process(NodeRole::kStorage, 0).restart();
  expect_restart('a');
}

TEST_F(WitnessedRestartTest, WaitsBeforeFormatVersion4) {
  start_cluster(kFormatVersion3);
  cut_all_power();
  start_nodes_except({6});
  expect_wait("that needs format version 4");
}

TEST_F(WitnessedRestartTest, WaitsIfOnlyTheAbsentReplicasHoldAWrite) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  run_for(2s);
  const Images old_images = save_images();
  apply_to_nodes({0, 1, 2}, &Process::lose_power);
  ASSERT_TRUE(write_block(client, 0, 'b'));
  run_for(2s);
  cut_all_power();
  restore_image(3, old_images);
  start_nodes_except({4, 5, 6});
  expect_wait("storage nodes have seen a change that the running replicas lack");

  apply_to_nodes({4, 5, 6}, &Process::restart);
  EXPECT_EQ(read_block(connect(volume_uri), 0), make_block('b'));
  expect_full_tolerance();
}

// The survivors' disks would otherwise be those of an ordinary power loss.
TEST_F(WitnessedRestartTest, DiscardWithoutWitnessesWaitsForEveryReplica) {
  start_cluster();
  nbd::Client& client = connect(volume_uri);
  ASSERT_TRUE(write_block(client, 0, 'a'));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.lose_power();
  }
  run_for(10s);
  ASSERT_TRUE(wait_for_reply(start_request(client, nbd::Command::kTrim, 0, kBlockSize)));
  apply_to_nodes({6}, &Process::lose_power);
  const Reply& reply = start_request(client, nbd::Command::kTrim, kBlockSize, kBlockSize);
  run_for(30s);
  EXPECT_FALSE(reply);
  apply_to_nodes({6}, &Process::restart);
  EXPECT_TRUE(wait_for_reply(reply));
}

TEST_F(WitnessedRestartTest, DeadMetadataNodeIsReplacedWithoutAnyStorageNode) {
  start_small_cluster();
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.lose_power();
  }
  apply_to_nodes({2}, &Process::lose_power);
  run_for(1min);
  Context context = cluster->make_context();
  context.deadline = cluster->get_client().get_clock().get_time() + 20s;
  const Status status = run(create_volumes(context, {"waiting"}, kMiB));
  ASSERT_FALSE(status);
  EXPECT_THAT(run(add_quorum_diagnosis(context, status.error())).message,
              testing::HasSubstr("until every metadata replica has stored it"));

  execute(move_metadata_replicas, "metadata-2", "metadata-3");
  execute(wait_until_groups_converged);
  create_volume("new");
}

// The parameter is the seed that selects the nodes and the instant of the power loss.
class RestartUnderLoadTest : public WitnessedRestartTest, public testing::WithParamInterface<int> {
 protected:
  // Returns the metadata nodes in a random order.
  Indexes cut_power_during_writes() {
    SeededRandom random(GetParam());
    Indexes indexes{0, 1, 2, 3, 4, 5, 6};
    simulation::shuffle_elements(random, indexes);
    cluster->get_client().spawn(write_sequence(connect(volume_uri), acknowledged_byte));
    const char last_byte = static_cast<char>(1 + random.draw_below(100));
    cluster->run_until([&] { return acknowledged_byte >= last_byte; }, 30s);
    run_for(random.draw_duration(0s, 5ms));
    cut_all_power();
    run_for(1s);
    return indexes;
  }

  void expect_acknowledged_write() {
    EXPECT_THAT(read_block(connect(volume_uri), 0),
                testing::AnyOf(make_block(acknowledged_byte),
                               make_block(static_cast<char>(acknowledged_byte + 1))));
  }

  char acknowledged_byte = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RestartUnderLoadTest, testing::Range(0, 16));

TEST_P(RestartUnderLoadTest, AnyFourReplicasRestartAndTheOthersReturn) {
  start_cluster();
  Indexes absent = cut_power_during_writes();
  absent.resize(3);
  start_nodes_except(absent);
  const Instant start_time = cluster->get_simulator().get_time();
  run_for(ClusterOptions().restart_delay);
  expect_acknowledged_write();
  EXPECT_LT(cluster->get_simulator().get_time() - start_time, kMaxRestartDuration);
  apply_to_nodes(absent, &Process::restart);
  expect_full_tolerance();
  expect_acknowledged_write();
}

// The groups restart or wait, depending on what the fourth survivor holds.
TEST_P(RestartUnderLoadTest, ThreeOldDisksAndThreeAbsentReplicasLoseNoWrite) {
  start_cluster();
  const Images old_images = save_images();
  const Indexes indexes = cut_power_during_writes();
  const Indexes absent(indexes.begin(), indexes.begin() + 3);
  for (size_t rank = 3; rank < 6; ++rank) {
    restore_image(indexes[rank], old_images);
  }
  start_nodes_except(absent);
  run_for(kMaxRestartDuration);
  if (get_status().health != Health::kUnavailable) {
    expect_acknowledged_write();
  }
  apply_to_nodes(absent, &Process::restart);
  expect_full_tolerance();
  expect_acknowledged_write();
}

}  // namespace
}  // namespace caldera::management
