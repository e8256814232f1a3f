// Volumes that continue in a child map, after a narrowing or a rollback, and have older snapshots.
#include <gmock/gmock.h>

#include <map>

#include "cluster/fault_fixture.h"
#include "management/attachments.h"
#include "management/changes.h"
#include "management/flatten.h"
#include "management/shard_moves.h"
#include "management/snapshots.h"
#include "management/usage.h"
#include "management/volumes.h"

namespace caldera {
namespace {

using management::ChangedRange;

constexpr uint32_t kBlockCount = kMiB / kBlockSize;

// Contents have one character for each block.
class PartialFlattenTest : public FaultFixture {
 protected:
  // The ranges narrow when the volume stores 128 blocks.
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.metadata.initial_shard_count = shard_count;
    configuration.metadata.shard.min_range_block_count = 64;
    configuration.metadata.raft.store.checkpoint_interval_bytes = 4 * kKiB;
    configuration.gateway.destage.max_entry_age = 5s;
    configuration.worker.compaction.output_chunk_block_count = 8;
    configuration.worker.compaction.flatten_step_chunk_count = 1;
    read_cache_size = 64 * kBlockSize;
    start_cluster(configuration);
    client = &connect(volume_uri);
  }

  // A `value` of 0 discards the blocks.
  void write_blocks(uint32_t first_block, uint32_t block_count, char value) {
    ASSERT_TRUE(wait_for_reply(
        start_request(*client, value == 0 ? nbd::Command::kTrim : nbd::Command::kWrite,
                      first_block * kBlockSize, block_count * kBlockSize, value)));
    head.replace(first_block, block_count, block_count, value);
  }

  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, name}})));
    snapshots[name] = head;
  }

  void delete_snapshot(const std::string& name) {
    ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {{kVolume, name}})));
    snapshots.erase(name);
  }

  void roll_back_to_snapshot(const std::string& name) {
    ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {kVolume})));
    ASSERT_TRUE(run(management::roll_back_snapshot(cluster->make_context(), {kVolume, name})));
    client = &connect(attach_volume(kVolume));
    head = snapshots.at(name);
  }

  void roll_back_to_temporary_snapshot() {
    create_snapshot("temporary");
    roll_back_to_snapshot("temporary");
    delete_snapshot("temporary");
  }

  void wait_for_narrowing() {
    ASSERT_TRUE(cluster->run_until([&] { return get_counter("log.ranges_narrowed") > 0; }, 20min));
  }

  uint64_t count_stored_blocks() {
    run_for(2min);
    return get_status().stored_bytes / kBlockSize;
  }

  std::string read_contents(nbd::Client& reader) {
    const Buffer data = run(reader.call(nbd::Command::kRead, 0, kMiB, {})).value();
    std::string contents;
    for (uint32_t block = 0; block < kBlockCount; ++block) {
      contents += to_string_view(data.get_bytes())[block * kBlockSize];
    }
    return contents;
  }

  // Through a clone, which reads the snapshot as an ancestor.
  nbd::Client& connect_to_new_clone(const std::string& snapshot) {
    const std::string name = fmt::format("clone-{}", ++clone_count);
    EXPECT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, snapshot}, name)));
    return connect(attach_volume(name));
  }

  void check_contents() {
    EXPECT_EQ(read_contents(*client), head);
    for (const auto& [name, contents] : snapshots) {
      EXPECT_EQ(read_contents(connect_to_new_clone(name)), contents) << name;
      const std::string clone = fmt::format("clone-{}", clone_count);
      ASSERT_TRUE(run(management::detach_volumes(cluster->make_context(), {clone})));
      ASSERT_TRUE(run(management::delete_volumes(cluster->make_context(), {clone})));
    }
  }

  std::vector<ChangedRange> list_changes(const std::string& base, const std::string& target) {
    return run(management::list_changed_ranges(cluster->make_context(), {kVolume, base},
                                               {kVolume, target}))
        .value();
  }

  management::VolumeInfo get_volume_info() {
    return run(management::get_volume_info(cluster->make_context(), kVolume)).value();
  }

  uint32_t shard_count = 1;
  nbd::Client* client = nullptr;
  std::string head = std::string(kBlockCount, 0);
  std::map<std::string, std::string> snapshots;
  int clone_count = 0;
};

TEST_F(PartialFlattenTest, DataThatIsDiscardedAfterANarrowingIsFreed) {
  write_blocks(0, 128, 'a');
  create_snapshot("first");
  write_blocks(128, 64, 'b');
  wait_for_narrowing();
  write_blocks(128, 64, 0);

  EXPECT_LT(count_stored_blocks(), 160);
  check_contents();
}

TEST_F(PartialFlattenTest, DataOfASnapshotIsNeitherCopiedNorListedAsChangedAfterANarrowing) {
  write_blocks(0, 64, 'a');
  create_snapshot("first");
  write_blocks(64, 192, 'b');
  wait_for_narrowing();
  write_blocks(64, 192, 0);

  EXPECT_LT(count_stored_blocks(), 96);
  create_snapshot("second");
  EXPECT_THAT(list_changes("first", "second"), testing::IsEmpty());
  check_contents();
}

TEST_F(PartialFlattenTest, NarrowedVolumeIsBilledForItsOwnBlocks) {
  write_blocks(0, 16, 'a');
  create_snapshot("first");
  write_blocks(16, 176, 'b');
  wait_for_narrowing();
  run_for(1min);

  const management::UsageFigures expected{176 * kBlockSize, 16 * kBlockSize, 176 * kBlockSize,
                                          true};
  EXPECT_EQ(get_volume_info().usage, expected);
  EXPECT_EQ(get_volume_info().snapshot_used_bytes, 16 * kBlockSize);
  EXPECT_EQ(run(management::list_usage(cluster->make_context(), kVolume)).value().back().figures,
            expected);
  EXPECT_EQ(run(management::list_cluster_usage(cluster->make_context())).value().back().figures,
            expected);
}

TEST_F(PartialFlattenTest, UsageOfANarrowedVolumeListsNoDeletedSnapshot) {
  write_blocks(0, 16, 'a');
  create_snapshot("first");
  write_blocks(16, 176, 'b');
  wait_for_narrowing();
  run_for(1min);

  const auto rows = run(management::list_usage(cluster->make_context(), kVolume)).value();
  EXPECT_EQ(std::ranges::count_if(rows, &management::Usage::is_deleted), 0);
  EXPECT_EQ(run(management::list_cluster_usage(cluster->make_context())).value().size(), 2);
  EXPECT_EQ(management::sum_usage(rows).exclusive_bytes + management::sum_usage(rows).shared_bytes,
            192 * kBlockSize);
}

class NarrowedMoveTest : public PartialFlattenTest {
 protected:
  NarrowedMoveTest() { shard_count = 2; }
};

TEST_F(NarrowedMoveTest, MovedVolumeIsBilledForItsBlocksFromBeforeTheNarrowing) {
  write_blocks(0, 16, 'a');
  create_snapshot("first");
  write_blocks(16, 176, 'b');
  wait_for_narrowing();
  const ShardId destination(3 - get_volume_info().shard.value);
  ASSERT_TRUE(run(
      management::move_volumes_to_shard(cluster->make_context(), {kVolume}, destination, true)));
  run_for(1min);

  const auto volume = run(management::describe_volume(cluster->make_context(), kVolume)).value();
  EXPECT_EQ(volume.usage.used_bytes, 176 * kBlockSize);
  const auto rows = run(management::list_cluster_usage(cluster->make_context())).value();
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows.back().figures.used_bytes, 176 * kBlockSize);
}

TEST_F(PartialFlattenTest, CopiedBlocksAreBilledAfterAPartialFlattening) {
  write_blocks(0, 16, 'a');
  create_snapshot("first");
  write_blocks(16, 64, 'b');
  roll_back_to_temporary_snapshot();
  write_blocks(16, 24, 'c');
  run_for(2min);

  EXPECT_EQ(get_volume_info().usage,
            (management::UsageFigures{64 * kBlockSize, 16 * kBlockSize, 64 * kBlockSize, true}));
  EXPECT_EQ(get_volume_info().snapshot_used_bytes, 16 * kBlockSize);
}

TEST_F(PartialFlattenTest, OpenViewsKeepTheWritesAndDiscardsOfTheDeletedSnapshot) {
  write_blocks(0, 40, 'a');
  create_snapshot("first");
  write_blocks(4, 4, 0);
  write_blocks(16, 64, 'b');
  write_blocks(30, 2, 0);
  roll_back_to_temporary_snapshot();
  write_blocks(36, 44, 'c');
  create_snapshot("second");
  nbd::Client& clone = connect_to_new_clone("second");
  EXPECT_EQ(read_contents(clone), head);
  const std::vector<ChangedRange> changes = list_changes("first", "second");

  EXPECT_LT(count_stored_blocks(), 40 + 18 + 44 + 8);
  EXPECT_EQ(read_contents(clone), head);
  EXPECT_EQ(list_changes("first", "second"), changes);
  check_contents();
}

TEST_F(PartialFlattenTest, RollbackCyclesKeepTheChainDepthAndTheBase) {
  write_blocks(0, 64, 'a');
  create_snapshot("first");
  write_blocks(0, 8, 'b');
  for (int cycle = 0; cycle < 18; ++cycle) {
    roll_back_to_temporary_snapshot();
    write_blocks(0, 8, 'b');
    run_for(30s);
    ASSERT_EQ(get_volume_info().chain_depth, 1) << "cycle=" << cycle;
  }
  create_snapshot("second");
  EXPECT_THAT(list_changes("first", "second"),
              testing::ElementsAre(ChangedRange{0, 8 * kBlockSize, false}));
  check_contents();
}

TEST_F(PartialFlattenTest, PartialFlatteningUpdatesTheChainDepthOfDescendants) {
  write_blocks(0, 64, 'a');
  create_snapshot("first");
  for (const char* const name : {"s1", "s2", "s3", "s4"}) {
    write_blocks(0, 8, name[1]);
    create_snapshot(name);
    roll_back_to_snapshot(name);
  }
  ASSERT_EQ(get_volume_info().chain_depth, 4);
  delete_snapshot("s1");
  delete_snapshot("s2");
  run_for(1min);

  EXPECT_EQ(get_volume_info().chain_depth, 3);
  check_contents();
}

TEST_F(PartialFlattenTest, RequestedFlatteningReplacesAPartialOne) {
  write_blocks(0, 40, 'a');
  create_snapshot("first");
  write_blocks(20, 80, 'b');
  roll_back_to_temporary_snapshot();
  write_blocks(80, 20, 0);
  ASSERT_TRUE(cluster->run_until(
      [&] { return get_counter("log.flattening_children_of_deleted_snapshots") > 0; }, 2min));
  run_for(20ms);
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {kVolume})));
  ASSERT_TRUE(run(management::wait_until_flattened(cluster->make_context(), {kVolume})));

  EXPECT_EQ(run(management::list_usage(cluster->make_context(), kVolume)).value().at(0).dependents,
            std::vector<std::string>());
  delete_snapshot("first");
  EXPECT_LT(count_stored_blocks(), 80 + 16);
  check_contents();
}

TEST_F(PartialFlattenTest, DeletedGrandparentIsFreedBesideALargerBase) {
  write_blocks(0, 72, 'a');
  create_snapshot("first");
  write_blocks(72, 32, 'b');
  create_snapshot("grandparent");
  roll_back_to_snapshot("grandparent");
  write_blocks(200, 1, 'c');
  create_snapshot("parent");
  write_blocks(72, 32, 0);
  create_snapshot("kept");
  roll_back_to_snapshot("parent");
  delete_snapshot("grandparent");
  delete_snapshot("parent");
  write_blocks(72, 32, 0);

  EXPECT_LT(count_stored_blocks(), 72 + 16);
  check_contents();
}

TEST_F(PartialFlattenTest, RandomHistoryKeepsAllContents) {
  SeededRandom& random = cluster->get_simulator().get_random();
  for (int round = 0; round < 60; ++round) {
    for (int index = 0; index < 6; ++index) {
      const uint32_t block_count = 1 + random.draw_below(48);
      write_blocks(random.draw_below(kBlockCount - block_count), block_count,
                   random.draw_bool(0.4) ? char{0} : static_cast<char>('A' + round));
    }
    const uint64_t action = random.draw_below(8);
    if (action < 2) {
      create_snapshot(fmt::format("s{}", round));
    } else if (action < 4 && !snapshots.empty()) {
      delete_snapshot(std::string(
          std::next(snapshots.begin(), static_cast<int>(random.draw_below(snapshots.size())))
              ->first));
    } else if (action < 7) {
      roll_back_to_temporary_snapshot();
    } else {
      for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
        node->process.crash();
        node->process.restart();
      }
    }
    run_for(random.draw_below(10'000) * 1ms);
    check_contents();
    ASSERT_FALSE(HasFailure()) << "round=" << round;
  }
  EXPECT_GT(get_counter("log.flattening_children_of_deleted_snapshots"), 5);
}

}  // namespace
}  // namespace caldera
