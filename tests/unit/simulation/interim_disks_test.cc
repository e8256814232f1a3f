// Retained sources protect data on interim disks through further faults, and when space runs out.
#include <gtest/gtest-spi.h>

#include "management/drain.h"
#include "management/membership.h"
#include "management/rebalance.h"
#include "protocol/cluster_methods.h"
#include "protocol/shard_methods.h"
#include "simulation/message_interceptor.h"
#include "unit/simulation/retained_sources_fixture.h"

namespace caldera::management::sources_test {
namespace {

class InterimDisksTest : public StoredSourcesTest {
 protected:
  void write_chunks(const std::string& name) {
    for (uint32_t block = 0; block < kBlockCount; block += 128) {
      write_blocks(name, block, 128);
    }
    // expect_intact() then reads one block of each data fragment.
    std::erase_if(volumes[name].blocks, [](const auto& entry) { return entry.first % 16 != 0; });
  }

  void swap_disk(size_t index) {
    spare_disks[index] = nodes[index]->swap_disk(std::move(spare_disks[index]));
  }

  void swap_disks_in_turn(Duration interval = 20s) {
    for (size_t index = 0; index < GetParam().substitute_count; ++index) {
      swap_disk(index);
      simulator.run_for(interval);
    }
  }

  // Returns the first registration after the swap, as soon as the node has sent it.
  proto::RegisterStorageNodeRequest swap_disk_until_registration(size_t index) {
    std::optional<std::string> body;
    const simulation::MessageInterceptor interceptor(
        cluster, [&](const simulation::InterceptedMessage& message) {
          if (message.is_request && message.method_id == methods::kRegisterStorageNode.id &&
              message.client_host == nodes[index]->get_name()) {
            body = message.request_body;
          }
          message.deliver();
        });
    swap_disk(index);
    cluster.run_until([&] { return body.has_value(); }, 10s);
    return simulation::parse_message<proto::RegisterStorageNodeRequest>(body.value());
  }

  proto::StorageNodeInfo load_current_disk(size_t index) {
    const proto::Membership membership =
        client.run(load_membership(cluster.make_context())).value();
    return std::ranges::find_if(membership.storage_nodes(),
                                [&](const auto& node) {
                                  return !node.is_replaced() &&
                                         node.info().name() == nodes[index]->get_name();
                                })
        ->info();
  }

  // Makes a compaction copy the remaining blocks of write_chunks().
  void discard_most_blocks(const std::string& name) {
    for (uint32_t block = 0; block < kBlockCount; block += 128) {
      ASSERT_THAT(call_volume(name, nbd::Command::kTrim, block + 1, 127), is_success());
    }
    std::erase_if(volumes[name].blocks, [](const auto& entry) { return entry.first % 128 != 0; });
    simulator.run_for(30s);
  }

  // Writes to new volumes until a write fails.
  void fill_cluster() {
    const Buffer data = simulator.get_random().draw_buffer(size_t{256} * kBlockSize);
    for (uint32_t block = 0;; block += 256) {
      const std::string name = fmt::format("filler-{}", block / kBlockCount);
      if (block % kBlockCount == 0) {
        create_volume(name);
      }
      if (!call_volume(name, nbd::Command::kWrite, block % kBlockCount, 256, data)) {
        return;
      }
    }
  }
};

using SpareHostsTest = InterimDisksTest;

TEST_P(SpareHostsTest, RebalancedFragmentsKeepTheirSources) {
  for (const char* name : {"b", "c", "d", "e"}) {
    create_volume(name);
    write_chunks(name);
  }
  swap_disks();
  simulator.run_for(kProvisionalPeriod + 5s);
  ASSERT_THAT(run(set_rebalance_running, true), is_success());
  simulator.run_for(1min);
  EXPECT_GT(count_calls("retain_sources"), 0);
  return_disks();
  for (const char* name : {"b", "c", "d", "e"}) {
    expect_intact(name);
  }
}

TEST_P(SpareHostsTest, ChunksSurviveTheRepairOfADeadNode) {
  write_chunks("a");
  swap_disks_in_turn();
  nodes.back()->process.crash();
  simulator.run_for(1min);
  return_disks();
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, SpareHostsTest, testing::Values(Substitution{true, 14, 4}));

using NewWritesTest = InterimDisksTest;

TEST_P(NewWritesTest, WritesSurviveAlthoughAnotherNodeWasLate) {
  swap_disks();
  simulator.run_for(10s);
  write_scattered_blocks("a", 20);
  write_blocks("a", 1024, 256);
  nodes.back()->disk->set_latency(300ms, 300ms);
  write_blocks("a", 2048, 256);
  write_scattered_blocks("a", 5);
  nodes.back()->disk->set_latency(1ms, 1ms);
  worker.crash();
  return_disks();
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, NewWritesTest, testing::Values(Substitution{false, 14, 6}));

using ManyReplacementsTest = InterimDisksTest;

TEST_P(ManyReplacementsTest, AutomaticRebalanceRetainsNoSources) {
  for (const char* name : {"b", "c", "d", "e", "f", "g", "h", "i"}) {
    create_volume(name);
    write_chunks(name);
  }
  swap_disks_in_turn(10s);
  const uint64_t retention_count = count_calls("retain_sources");
  simulator.run_for(3 * kProvisionalPeriod);
  EXPECT_EQ(count_calls("retain_sources"), retention_count);
}

INSTANTIATE_TEST_SUITE_P(Disks, ManyReplacementsTest, testing::Values(Substitution{true, 14, 6}));

using OneSpareHostTest = InterimDisksTest;

TEST_P(OneSpareHostTest, ReadCombinesTheFragmentsOfAllPlacements) {
  nodes[11]->process.crash();
  simulator.run_for(5s);
  write_chunks("a");
  swap_disks_in_turn();
  nodes[10]->process.crash();
  simulator.run_for(40s);  // The repair, and not a rebalance, then takes the spare host.
  nodes[11]->process.restart();
  simulator.run_for(1min);
  worker.crash();
  return_disks();
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, OneSpareHostTest, testing::Values(Substitution{true, 12, 4}));

class SourceRepairTest : public InterimDisksTest {
 protected:
  void crash_spare_nodes() {
    for (Node* const node : nodes | std::views::drop(kFragmentCount)) {
      node->process.crash();
    }
    simulator.run_for(1min);
  }
};

using RepairSourceTest = SourceRepairTest;

// The spare host is a fourth interim disk, so the repair adds a copy to the source.
TEST_P(RepairSourceTest, ChunksSurviveTheDeathOfTheNodeWithTheCopy) {
  crash_spare_nodes();
  write_chunks("a");
  swap_disks_in_turn();
  nodes[10]->process.crash();
  swap_disk(11);
  nodes[11]->process.restart();
  simulator.run_for(1min);
  nodes[9]->process.crash();
  simulator.run_for(1min);
  worker.crash();
  swap_disk(11);
  return_disks();
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, RepairSourceTest, testing::Values(Substitution{true, 12, 3}));

class CompactionSourceTest : public SourceRepairTest {
 protected:
  // The sources and their chunks are on the first 11 nodes.
  void retain_compaction_sources() {
    crash_spare_nodes();
    write_chunks("a");
    run_on_old_copies();
    discard_most_blocks("a");
    ASSERT_GT(count_calls("retain_sources"), 0);
  }

  // Retains the sources. Then `disk_count` further nodes in turn get old copies that lack them.
  void roll_back_disks_of_sources(size_t disk_count) {
    const size_t first_index = GetParam().substitute_count;
    std::vector<MonitoredDisk::Image> early_images;
    early_images.reserve(disk_count);
    for (size_t index = 0; index < disk_count; ++index) {
      early_images.push_back(nodes[first_index + index]->monitored_disk->save_image());
    }
    retain_compaction_sources();
    for (size_t index = 0; index < disk_count; ++index) {
      nodes[first_index + index]->swap_disk(std::move(early_images[index]));
      simulator.run_for(25s);  // For the repair of the chunks.
    }
  }
};

TEST_P(CompactionSourceTest, ChunksSurviveTheDeathOfFourNodesOfTheirSources) {
  retain_compaction_sources();
  for (size_t index = kFragmentCount; index < nodes.size(); ++index) {
    nodes[index]->process.restart();
    nodes[index - 4]->process.crash();
    simulator.run_for(40s);
  }
  // The copies then stop growing.
  const uint64_t retention_count = count_calls("retain_sources");
  simulator.run_for(15s);
  EXPECT_EQ(count_calls("retain_sources"), retention_count);
  worker.crash();
  return_disks();
  expect_intact("a");
}

// Nothing reports that a disk lacks the fragment of a source.
TEST_P(CompactionSourceTest, ChunksSurviveThreeRollbacksAndTheDeathOfANodeOfTheirSources) {
  roll_back_disks_of_sources(3);
  for (Node* const node : nodes | std::views::drop(kFragmentCount)) {
    node->process.restart();
  }
  nodes[7]->process.crash();
  simulator.run_for(1min);
  worker.crash();
  return_disks();
  expect_intact("a");
}

// Four old copies lack the sources, and the other four have the chunks until their originals
// return.
TEST_P(CompactionSourceTest, ChunksSurviveTheReturnOfFourOfEightOriginalDisks) {
  roll_back_disks_of_sources(4);
  simulator.run_for(1min);
  worker.crash();
  return_disks();
  expect_intact("a");
}

// A known issue: sources end with the unconfirmed period.
TEST_P(CompactionSourceTest, ChunksSurviveALateReturnOfTheOriginalDisks) {
  retain_compaction_sources();
  simulator.run_for(kUnconfirmedPeriod + kProvisionalPeriod);
  return_disks();

  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(call_volume("a", nbd::Command::kRead, 0, kBlockCount).has_value()),
      "call_volume");
}

// A known issue: a drain does not move the copies that make up for the failed nodes of a source.
TEST_P(CompactionSourceTest, DrainFinishesBesideCopiesForDegradedSources) {
  retain_compaction_sources();
  for (size_t index = kFragmentCount; index < nodes.size(); ++index) {
    nodes[index]->process.restart();
  }
  nodes[9]->process.crash();
  nodes[10]->process.crash();
  simulator.run_for(1min);
  nodes[9]->process.restart();
  nodes[10]->process.restart();
  simulator.run_for(10s);
  // These nodes were down when the sources were written.
  NodeSelection selection;
  for (const Node* const node : nodes | std::views::drop(kFragmentCount)) {
    selection.names.push_back(node->get_name());
  }
  ASSERT_THAT(run(start_drain, selection), is_success());
  simulator.run_for(1min);
  size_t waiting_count = 0;
  for (const auto drains = run(list_drains).value(); const DrainProgress& drain : drains) {
    ASSERT_EQ(drain.fragment_count, 0);
    waiting_count += drain.state == NodeState::kDraining ? 1 : 0;
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(waiting_count, 0), "waiting_count");
}

INSTANTIATE_TEST_SUITE_P(Disks, CompactionSourceTest, testing::Values(Substitution{false, 15, 4}));

using NewerSourcesTest = InterimDisksTest;

// These segments are on the same 8 replacement disks as their chunks, so they protect no data.
TEST_P(NewerSourcesTest, OutageCopiesNoDataThatWasWrittenAfterTheFirstRetention) {
  swap_disks_in_turn(10s);
  for (uint32_t index = 0; index < kBlockCount / 16; ++index) {
    write_blocks("a", index * 37 * 16 % kBlockCount, 16);
  }
  simulator.run_for(10s);
  const uint64_t used_bytes = run(get_status).raw_used_bytes;
  nodes[0]->process.crash();
  nodes[1]->process.crash();
  simulator.run_for(45s);
  nodes[0]->process.restart();
  nodes[1]->process.restart();
  simulator.run_for(15s);
  // Copies of 5 fragments of each chunk would take 5/8 of the volume's size.
  EXPECT_LT(run(get_status).raw_used_bytes, used_bytes + kBlockCount * kBlockSize / 8);
}

INSTANTIATE_TEST_SUITE_P(Disks, NewerSourcesTest, testing::Values(Substitution{true, 11, 8}));

using InterimSpareHostsTest = InterimDisksTest;

// The first three interim disks get fragments without sources. Every spare host is interim too.
TEST_P(InterimSpareHostsTest, ChunksSurviveTheRepairOfDeadNodes) {
  const auto spare_indexes = std::views::iota(size_t{kFragmentCount}, nodes.size());
  for (const size_t index : spare_indexes) {
    nodes[index]->process.crash();
  }
  simulator.run_for(1min);
  write_chunks("a");
  swap_disks_in_turn();
  for (const size_t index : spare_indexes) {
    nodes[index - spare_indexes.size()]->process.crash();
    swap_disk(index);
    nodes[index]->process.restart();
  }
  simulator.run_for(1min);
  ASSERT_EQ(run(get_status).tolerated_data_failure_count, kParityFragmentCount);
  worker.crash();
  for (const size_t index : spare_indexes) {
    swap_disk(index);
  }
  return_disks();
  expect_intact("a");
}

INSTANTIATE_TEST_SUITE_P(Disks, InterimSpareHostsTest,
                         testing::Values(Substitution{true, 12, 3}, Substitution{true, 14, 3},
                                         Substitution{true, 13, 3, kFormatVersion2}));

using DiskConfirmationTest = InterimDisksTest;

TEST_P(DiskConfirmationTest, SubstitutionSurvivesAMetadataCrashAtAnyStepOfTheRegistration) {
  for (const bool is_blank : {true, false}) {
    Duration delay = 200us;
    for (size_t index = 0; index < nodes.size(); ++index, delay = delay * 3 / 2) {
      swap_disk_until_registration(index);
      simulator.run_for(delay);
      restart_nodes(NodeRole::kMetadata);
      simulator.run_for(10s);
      EXPECT_NE(load_current_disk(index).substitution_time(), 0)
          << "index=" << index << " is_blank=" << is_blank;
      swap_disk(index);
      simulator.run_for(5s);
    }
    simulator.run_for(is_blank ? kUnconfirmedPeriod : 0s);
  }
}

TEST_P(DiskConfirmationTest, ProvisionalPeriodSurvivesARestartOfTheMetadataNodes) {
  swap_disk(0);
  simulator.run_for(5s);
  restart_nodes(NodeRole::kMetadata);
  simulator.run_for(10s);
  EXPECT_TRUE(load_current_disk(0).is_provisional());
  simulator.run_for(2 * kProvisionalPeriod);  // The return of the preferred leader restarts it.
  EXPECT_FALSE(load_current_disk(0).is_provisional());
}

TEST_P(DiskConfirmationTest, LateRegistrationDoesNotDisplaceTheReturnedDisk) {
  const proto::RegisterStorageNodeRequest request = swap_disk_until_registration(0);
  simulator.run_for(5s);
  swap_disk(0);
  simulator.run_for(5s);
  const uint32_t original = load_current_disk(0).id();
  EXPECT_TRUE(has_error(client.run(cluster.make_context().cluster.get_cluster_group().call(
                            methods::kRegisterStorageNode, request)),
                        ErrorCode::kConflict));
  EXPECT_EQ(load_current_disk(0).id(), original);
}

TEST_P(DiskConfirmationTest, ChunksSurviveSubstitutionsThatAreAProvisionalPeriodApart) {
  swap_disks_in_turn(kProvisionalPeriod + 5s);
  expect_recovery("marker");
}

TEST_P(DiskConfirmationTest, ChunksSurviveTheReturnOfOneDiskAfterAnother) {
  swap_disks_in_turn(15s);
  simulator.run_for(kProvisionalPeriod);
  worker.crash();
  swap_disks_in_turn(30s);
  expect_intact("marker");
}

TEST_P(DiskConfirmationTest, ChunksSurviveAForwardStepOfTheWallClock) {
  swap_disks_in_turn(15s);
  for (Node* const node : cluster.get_nodes(NodeRole::kMetadata)) {
    node->process.get_clock().shift_wall_time(2 * kUnconfirmedPeriod);
  }
  simulator.run_for(30s);
  if (GetParam().format_version >= kFormatVersion3) {
    restart_nodes(NodeRole::kMetadata);
    simulator.run_for(1min);
  }
  expect_recovery("marker");
}

TEST_P(DiskConfirmationTest, DiskIsConfirmedAlthoughNoLeaderLastsForThePeriod) {
  swap_disk(0);
  for (int count = 0; count < 4; ++count) {
    simulator.run_for(kUnconfirmedPeriod * 3 / 5);
    restart_nodes(NodeRole::kMetadata);
  }
  simulator.run_for(10s);
  EXPECT_EQ(load_current_disk(0).substitution_time(), 0);
}

INSTANTIATE_TEST_SUITE_P(Disks, DiskConfirmationTest,
                         testing::Values(Substitution{true, 11, 4},
                                         Substitution{true, 11, 4, kFormatVersion2}));

using OldCopiesTest = InterimDisksTest;

TEST_P(OldCopiesTest, OldCopyIsRecognizedAfterARestartOfTheMetadataNodes) {
  swap_disk(0);
  simulator.run_for(1s);
  restart_nodes(NodeRole::kMetadata);
  simulator.run_for(10s);
  EXPECT_NE(load_current_disk(0).substitution_time(), 0);
}

TEST_P(OldCopiesTest, FullClusterKeepsTheSources) {
  write_chunks("a");
  run_on_old_copies();
  discard_most_blocks("a");
  EXPECT_GT(count_calls("compact"), 0);
  fill_cluster();
  simulator.run_for(20s);
  return_disks();
  expect_intact("a");
}

TEST_P(OldCopiesTest, FullClusterReleasesTheSourcesOnceTheLossIsAccepted) {
  write_chunks("a");
  run_on_old_copies();
  discard_most_blocks("a");
  fill_cluster();
  simulator.run_for(20s);
  const uint64_t used_bytes = run(get_status).raw_used_bytes;
  EXPECT_THAT(run(get_status).warnings, testing::Contains(testing::HasSubstr("accept_data_loss")));
  cluster.accept_data_loss();
  simulator.run_for(20s);
  EXPECT_LT(run(get_status).raw_used_bytes, used_bytes - kMiB);
  write_blocks("a", 0, 64);
}

INSTANTIATE_TEST_SUITE_P(Disks, OldCopiesTest, testing::Values(Substitution{false, 11, 6}));

using FullSourceTableTest = InterimDisksTest;

// Two of the three volumes share a shard.
TEST_P(FullSourceTableTest, NoBlockIsMovedWithoutASource) {
  create_volume("b");
  create_volume("c");
  for (const char* name : {"a", "b", "c"}) {
    write_chunks(name);
  }
  run_on_old_copies();
  for (const char* name : {"a", "b", "c"}) {
    discard_most_blocks(name);
  }
  return_disks();
  for (const char* name : {"a", "b", "c"}) {
    expect_intact(name);
  }
}

TEST_P(FullSourceTableTest, RepairsContinueAndKeepTheirSources) {
  swap_disks_in_turn();
  ASSERT_THAT(run(get_status).problems, testing::IsEmpty());
  expect_recovery("marker");
}

INSTANTIATE_TEST_SUITE_P(Disks, FullSourceTableTest,
                         testing::Values(Substitution{false, 11, 6, kNewestFormatVersion, 2}));

using PendingEditTest = InterimDisksTest;

// Until the move to the fourth interim disk commits, the chunk has 8 confirmed disks.
TEST_P(PendingEditTest, FullSourceTableKeepsTheSourcesOfADelayedMove) {
  nodes[11]->process.crash();
  simulator.run_for(1min);
  swap_disks_in_turn(40s);
  ASSERT_EQ(run(get_status).tolerated_data_failure_count, kParityFragmentCount);
  {
    std::vector<simulation::InterceptedMessage> repairs;
    const simulation::MessageInterceptor interceptor(
        cluster, [&](const simulation::InterceptedMessage& message) {
          if (message.is_request && message.method_id == methods::kRepair.id &&
              count_calls("retain_sources") > 0) {
            repairs.push_back(message);
          } else {
            message.deliver();
          }
        });
    swap_disk(11);
    nodes[11]->process.restart();
    simulator.run_for(3s);
    ASSERT_THAT(run(start_drain, {.names = {nodes[10]->get_name()}}), is_success());
    ASSERT_TRUE(cluster.run_until([&] { return !repairs.empty(); }, 30s));
    simulator.run_for(3s);
    for (const simulation::InterceptedMessage& message : repairs) {
      message.deliver();
    }
  }
  simulator.run_for(30s);
  ASSERT_EQ(run(list_drains).value().at(0).fragment_count, 0);
  worker.crash();
  swap_disk(11);
  return_disks();
  expect_intact("marker");
}

INSTANTIATE_TEST_SUITE_P(Disks, PendingEditTest,
                         testing::Values(Substitution{true, 12, 3, kNewestFormatVersion, 2}));

}  // namespace
}  // namespace caldera::management::sources_test
