// Operations that last while their volume moves between shards, and the state that a move leaves.
#include <optional>
#include <string>
#include <vector>

#include "cluster/disaster_recovery_fixture.h"
#include "management/flatten.h"
#include "management/metadata_groups.h"
#include "management/shard_moves.h"
#include "management/usage.h"
#include "protocol/volume_methods.h"

namespace caldera::management {
namespace {

class MovedVolumeTest : public DisasterRecoveryTest {
 protected:
  void SetUp() override {
    start_cluster();
    client = &connect(volume_uri);
  }

  void move_to_other_shard(const std::string& name = kVolume) {
    const ShardId shard(3 - execute(get_volume_info, name).shard.value);
    execute(move_volumes_to_shard, {name}, shard, /*is_pinned=*/true);
  }

  void write_blocks(uint64_t first_block, uint32_t block_count, char value) {
    ASSERT_TRUE(wait_for_reply(start_request(
        *client, nbd::Command::kWrite, first_block * kBlockSize, block_count * kBlockSize, value)));
  }

  nbd::Client* client = nullptr;
};

TEST_F(MovedVolumeTest, SnapshotsKeepSharingTheirBlocks) {
  write_blocks(0, 8, 'a');
  for (int index = 0; index < 3; ++index) {
    create_snapshot(std::to_string(index));
    write_blocks(0, 1, 'b');
  }
  write_blocks(16, 192, 'c');
  create_snapshot("large");
  run_for(1min);
  move_to_other_shard();
  run_for(2min);
  EXPECT_EQ(execute(get_volume_info, kVolume).stored_bytes, 0);
}

// The snapshots form a tree, so some map blocks that a later one has never mapped.
class SnapshotTreeTest : public MovedVolumeTest {
 protected:
  static constexpr uint32_t kSharedBlockCount = 128;
  static constexpr uint32_t kSnapshotCount = 6;

  void SetUp() override {
    MovedVolumeTest::SetUp();
    write_blocks(0, kSharedBlockCount, 'a');
    std::string contents = std::string(kSharedBlockCount, 'a') + std::string(kSnapshotCount, 0);
    for (uint32_t index = 0; index < kSnapshotCount; ++index) {
      for (const uint32_t block : {index, kSharedBlockCount + index}) {
        write_blocks(block, 1, contents[block] = static_cast<char>('b' + index));
      }
      create_snapshot(std::to_string(index));
      snapshot_contents.push_back(contents);
      execute(detach_volumes, {kVolume});
      execute(roll_back_snapshot, {kVolume, std::to_string(index / 2)});
      contents = snapshot_contents[index / 2];
      client = &open_volume();
    }
    head_contents = contents;
  }

  void expect_contents(nbd::Client& reader, const std::string& contents) {
    for (uint32_t block = 0; block < contents.size(); ++block) {
      ASSERT_EQ(read_block(reader, block), make_block(contents[block])) << "block " << block;
    }
  }

  void expect_all_contents() {
    expect_contents(*client, head_contents);
    for (uint32_t index = 0; index < snapshot_contents.size(); ++index) {
      const auto attachments = execute(attach_snapshots, {{kVolume, std::to_string(index)}}, {});
      expect_contents(connect(nbd::parse_uri(attachments.front().uri).value()),
                      snapshot_contents[index]);
    }
  }

  ShardId start_removal() {
    const ShardId shard = execute(get_volume_info, kVolume).shard;
    execute(remove_shard, shard);
    return shard;
  }

  void finish_removal(ShardId shard) {
    run_for(2min);
    execute(wait_until_shard_empty, shard);
    EXPECT_LT(execute(get_volume_info, kVolume).stored_bytes, 2 * kSharedBlockCount * kBlockSize);
  }

  std::vector<std::string> snapshot_contents;  // One character for each block.
  std::string head_contents;
};

TEST_F(SnapshotTreeTest, EachRemovalCopiesTheSharedBlocksOnce) {
  for (int count = 0; count < 3; ++count) {
    finish_removal(start_removal());
    execute(add_shards, 2);
    EXPECT_EQ(execute(get_volume_info, kVolume).chain_depth, kSnapshotCount);
  }
  expect_all_contents();
}

TEST_F(SnapshotTreeTest, CancelledRemovalStopsItsFlattenings) {
  get_process(NodeRole::kWorker).crash();
  start_removal();
  run_for(10s);
  const VolumeInfo flattened = execute(get_volume_info, kVolume);
  ASSERT_TRUE(flattened.is_flattening);
  execute(add_shards, 2);
  run_for(5s);
  EXPECT_FALSE(execute(get_volume_info, kVolume).is_flattening);
  get_process(NodeRole::kWorker).restart();
  run_for(1min);
  EXPECT_LT(execute(get_volume_info, kVolume).stored_bytes, kSharedBlockCount * kBlockSize / 2);
  expect_all_contents();
}

TEST_F(SnapshotTreeTest, CancelledRemovalKeepsARequestedFlattening) {
  get_process(NodeRole::kWorker).crash();
  start_removal();
  run_for(10s);
  execute(start_flattening, {kVolume});
  execute(add_shards, 2);
  run_for(10s);
  EXPECT_TRUE(execute(get_volume_info, kVolume).is_flattening);
}

TEST_F(SnapshotTreeTest, RemovalResumesAfterCancellationsAtAnyStep) {
  for (Duration delay = 1s; delay < 4s; delay += 150ms) {
    const ShardId shard = execute(get_volume_info, kVolume).shard;
    execute(remove_shard, shard);
    run_for(delay);
    execute(add_shards, 2);
    run_for(3s);
  }
  const ShardId shard = start_removal();
  run_for(2min);
  execute(wait_until_shard_empty, shard);
  expect_all_contents();
}

TEST_F(SnapshotTreeTest, FlatteningContinuesAfterARollback) {
  move_to_other_shard();
  execute(detach_volumes, {kVolume});
  get_process(NodeRole::kWorker).crash();
  execute(start_flattening, {kVolume});
  execute(roll_back_snapshot, {kVolume, "0"});
  execute(delete_snapshots, {{kVolume, std::to_string(kSnapshotCount - 1)}});
  snapshot_contents.pop_back();
  head_contents = snapshot_contents.front();
  EXPECT_TRUE(execute(get_volume_info, kVolume).is_flattening);
  get_process(NodeRole::kWorker).restart();
  run_for(2min);
  const VolumeInfo info = execute(get_volume_info, kVolume);
  EXPECT_FALSE(info.has_earlier_maps);
  EXPECT_LT(info.stored_bytes, 2 * kSharedBlockCount * kBlockSize);
  client = &open_volume();
  expect_all_contents();
}

TEST_F(SnapshotTreeTest, DeletionDuringAFlatteningDropsAllMaps) {
  move_to_other_shard();
  execute(detach_volumes, {kVolume});
  get_process(NodeRole::kWorker).crash();
  execute(start_flattening, {kVolume});
  execute(delete_volumes, {kVolume});
  run_for(1min);
  for (const ShardId shard : {ShardId(1), ShardId(2)}) {
    const auto listing = run(cluster->make_context().cluster.call_shard(shard, methods::kListMaps,
                                                                        proto::ListMapsRequest()));
    EXPECT_EQ(listing.value().maps_size(), 0);
  }
}

class BusyMovedVolumeTest : public MovedVolumeTest {
 protected:
  static constexpr uint32_t kBlockCount = 128;

  void SetUp() override {
    MovedVolumeTest::SetUp();
    write_blocks(0, kBlockCount, 'a');
    run_for(10s);
  }

  void write_for(Duration duration) {
    for (; duration > 0s; duration -= 100ms) {
      write_blocks(0, 1, 'b');
      run_for(100ms);
    }
  }

  uint64_t get_used_bytes() { return execute(get_volume_info, kVolume).usage.used_bytes; }
};

TEST_F(BusyMovedVolumeTest, UsageIsMeasuredSoonAfterARemoval) {
  execute(remove_shard, execute(get_volume_info, kVolume).shard);
  write_for(10s);
  ASSERT_EQ(execute(get_volume_info, kVolume).chain_depth, 0);
  EXPECT_EQ(get_used_bytes(), kBlockCount * kBlockSize);
}

TEST_F(BusyMovedVolumeTest, UsageDoesNotFallAtTheEndOfAFlattening) {
  move_to_other_shard();
  write_for(10s);
  execute(start_flattening, {kVolume});
  for (int count = 0; count < 50; ++count) {
    write_for(100ms);
    ASSERT_GE(get_used_bytes(), kBlockCount * kBlockSize);
  }
  EXPECT_FALSE(execute(get_volume_info, kVolume).is_flattening);
}

TEST_F(BusyMovedVolumeTest, UsageDoesNotFallIfAFlatteningPrecedesTheFirstMeasurement) {
  move_to_other_shard();
  execute(start_flattening, {kVolume});
  for (int count = 0; count < 50; ++count) {
    write_for(100ms);
    const uint64_t used_bytes = execute(describe_volumes).at(0).usage.used_bytes;
    ASSERT_GE(used_bytes, kBlockCount * kBlockSize);
    ASSERT_LE(used_bytes, (kBlockCount + 1) * kBlockSize);
  }
  EXPECT_FALSE(execute(get_volume_info, kVolume).is_flattening);
}

TEST_F(MovedVolumeTest, WaitForAFlatteningFollowsTheVolume) {
  write_blocks(0, 64, 'a');
  create_snapshot("first");
  create_clone("first", "clone");
  get_process(NodeRole::kWorker).crash();
  execute(start_flattening, {"clone"});
  move_to_other_shard("clone");
  std::optional<Status> status;
  cluster->get_client().spawn(
      store_result(complete_flattening(cluster->make_context(), {"clone"}), status));
  run_for(10s);
  ASSERT_FALSE(status.has_value());
  get_process(NodeRole::kWorker).restart();
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 2min));
  EXPECT_TRUE(status.value());
  EXPECT_EQ(execute(get_volume_info, "clone").chain_depth, 0);
  EXPECT_EQ(read_block(open_volume("clone"), 0), make_block('a'));
}

Task<Status> move_repeatedly(Context context, std::string name, const bool* is_finished) {
  for (uint32_t count = 0; !*is_finished; ++count) {
    CO_RETURN_IF_ERROR(
        co_await move_volumes_to_shard(context, {name}, ShardId(1 + count % 2), true));
    co_await sleep_for(5ms);
  }
  co_return Status();
}

TEST_F(MovedVolumeTest, UsageListsAMovingVolumeOnce) {
  bool is_finished = false;
  std::optional<Status> status;
  cluster->get_client().spawn(
      store_result(move_repeatedly(cluster->make_context(), kVolume, &is_finished), status));
  const auto count_volume_rows = [](const std::vector<Usage>& rows) {
    return std::ranges::count(rows, kVolume, &Usage::name);
  };
  for (int count = 0; count < 100; ++count) {
    run_for(count * 100us);
    ASSERT_EQ(count_volume_rows(execute(list_cluster_usage, {})), 1);
    write_blocks(0, 1, 'a');
    ASSERT_EQ(count_volume_rows(execute(list_usage, kVolume)), 1);
  }
  is_finished = true;
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 10s));
  EXPECT_TRUE(status.value());
}

}  // namespace
}  // namespace caldera::management
