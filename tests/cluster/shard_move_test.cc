// Moves of volumes between shards, the removal of shards, and recoveries that undo half of a move.
#include <gmock/gmock.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/shard_move_fixture.h"
#include "management/changes.h"
#include "management/metadata_groups.h"

namespace caldera::management {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ShardMoveTest : public ShardMoveFixture {
 protected:
  void SetUp() override { start_with_client(); }
};

TEST_F(ShardMoveTest, ConnectionsSnapshotsAndClonesContinue) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  create_snapshot("first");
  create_clone("first", "clone");
  ASSERT_TRUE(write_block(*client, 0, 'b'));
  nbd::Client& snapshot = open_snapshot("first");
  nbd::Client& clone = open_volume("clone");
  move_volume(destination);
  move_volume(source, "clone");
  EXPECT_EQ(read_block(*client, 0), make_block('b'));
  EXPECT_TRUE(write_block(*client, 1, 'c'));
  EXPECT_EQ(read_block(snapshot, 0), make_block('a'));
  EXPECT_EQ(read_block(clone, 0), make_block('a'));
  create_snapshot("second");
  const auto ranges = execute(list_changed_ranges, {kVolume, "first"}, {kVolume, "second"});
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges.front().length, 2 * kBlockSize);
  execute(detach_snapshots, {{kVolume, "first"}});
  delete_volumes_and_expect_no_maps();
}

TEST_F(ShardMoveTest, OldAndNewUrisNameOneAttachment) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  const AttachmentId attachment = execute(get_volume_info, kVolume).attachment;
  for (const ShardId shard : {destination, source, destination}) {
    move_volume(shard);
    EXPECT_EQ(execute(get_volume_info, kVolume).attachment, attachment);
    get_process(NodeRole::kGateway).restart();
    run_for(5s);
    nbd::Client& owner = connect(volume_uri);
    nbd::Client& reader = open_volume();
    ASSERT_TRUE(write_block(owner, 0, 'a' + shard.value));
    EXPECT_EQ(read_block(reader, 0), make_block('a' + shard.value));
  }
  execute(detach_volumes, {kVolume});
  EXPECT_FALSE(
      run(nbd::Client::connect(cluster->make_context().cluster.get_runtime().network, volume_uri)));
}

TEST_F(ShardMoveTest, WritesPauseForLessThan100Milliseconds) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  std::optional<Status> status;
  cluster->get_client().spawn(store_result(
      move_volumes_to_shard(cluster->make_context(), {kVolume}, destination, true), status));
  for (int later_count = 0; later_count < 3; later_count += status ? 1 : 0) {
    const Instant start_time = cluster->get_simulator().get_time();
    ASSERT_TRUE(write_block(*client, 0, 'b'));
    EXPECT_LT(cluster->get_simulator().get_time() - start_time, 100ms);
  }
  EXPECT_TRUE(status.value());
}

TEST_F(ShardMoveTest, RepeatedMovesAddNoLinkToUnchangedData) {
  fill_blocks('a');
  create_snapshot("first");
  ASSERT_TRUE(write_block(*client, 0, 'b'));
  for (int count = 0; count < 41; ++count) {
    move_volume(count % 2 == 0 ? destination : source);
  }
  EXPECT_EQ(execute(get_volume_info, kVolume).chain_depth, 1);
  EXPECT_EQ(get_statistics(source).map_count(), 1);
  EXPECT_EQ(get_statistics(destination).stored_bytes(), 0);
  EXPECT_EQ(read_block(open_snapshot("first"), 0), make_block('a'));
  EXPECT_EQ(read_block(*client, 0), make_block('b'));
  execute(detach_snapshots, {{kVolume, "first"}});
  delete_volumes_and_expect_no_maps();
}

TEST_F(ShardMoveTest, RemovalKeepsTheSnapshotsSharingTheirBlocks) {
  fill_blocks('a');
  constexpr uint32_t kSnapshotCount = 5;
  for (uint32_t index = 0; index < kSnapshotCount; ++index) {
    create_snapshot(std::to_string(index));
    ASSERT_TRUE(wait_for_reply(
        start_request(*client, index % 2 == 0 ? nbd::Command::kWrite : nbd::Command::kTrim,
                      index * kBlockSize, kBlockSize, 'b')));
  }
  execute(remove_shard, source);
  execute(wait_until_shard_empty, source);
  // Each chunk has whole rows of 8 blocks.
  EXPECT_LE(get_statistics(destination).stored_bytes(),
            (kBlockCount + 8 * kSnapshotCount) * kBlockSize);
  for (uint32_t index = 0; index <= kSnapshotCount; ++index) {
    nbd::Client& reader = index < kSnapshotCount ? open_snapshot(std::to_string(index)) : *client;
    for (uint32_t block = 0; block <= kSnapshotCount; ++block) {
      EXPECT_EQ(read_block(reader, block),
                make_block(block >= index ? 'a' : (block % 2 == 0 ? 'b' : 0)));
    }
  }
  create_volume("new");
  EXPECT_EQ(execute(get_volume_info, "new").shard, destination);
  EXPECT_EQ(get_status().shard_count, 1);
  EXPECT_TRUE(has_error(try_move(source), ErrorCode::kConflict));
  EXPECT_TRUE(
      has_error(run(remove_shard(cluster->make_context(), destination)), ErrorCode::kConflict));
  execute(add_shards, 2);
  move_volume(source);
}

TEST_F(ShardMoveTest, InvalidMovesChangeNothing) {
  EXPECT_TRUE(has_error(try_move(ShardId(3)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(try_move(destination, "absent"), ErrorCode::kNotFound));
  move_volume(source);
  EXPECT_EQ(execute(get_volume_info, kVolume).chain_depth, 0);
}

TEST_F(ShardMoveTest, OperationsOnAllShardsSeeEachMovingVolumeOnce) {
  bool is_stopping = false;
  const auto move_repeatedly = [](Context context, const bool* is_finished) -> Task<Status> {
    for (uint32_t count = 0; !*is_finished; ++count) {
      CO_RETURN_IF_ERROR(
          co_await move_volumes_to_shard(context, {kVolume}, ShardId(1 + count % 2), true));
    }
    co_return Status();
  };
  std::optional<Status> status;
  cluster->get_client().spawn(
      store_result(move_repeatedly(cluster->make_context(), &is_stopping), status));
  for (size_t count = 1; count <= 30; ++count) {
    run_for(count * 1ms);
    EXPECT_THAT(list_volume_names(), ElementsAre(kVolume));
    EXPECT_EQ(execute(create_snapshot_of_all_volumes, fmt::format("all-{}", count)), 1);
    create_snapshot(std::to_string(count));
    execute(resize_volume, kVolume, (count + 1) * kGiB);
    EXPECT_EQ(execute(list_snapshots, std::nullopt).size(), 2 * count);
  }
  is_stopping = true;
  ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 10s));
  EXPECT_TRUE(status.value());
}

TEST_F(ShardMoveTest, RestoredDestinationGetsTheVolumeAsOfTheMove) {
  back_up();
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  create_snapshot("first");
  ASSERT_TRUE(write_block(*client, 0, 'b'));
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 0, 'c'));
  restore_group(destination);
  EXPECT_THAT(try_move(source).error().message, HasSubstr("resume-reclamation"));
  resume_and_expect_consistency();
  EXPECT_EQ(read_block(open_volume(), 0), make_block('b'));
  EXPECT_EQ(read_block(open_snapshot("first"), 0), make_block('a'));
  execute(detach_snapshots, {{kVolume, "first"}});
  delete_volumes_and_expect_no_maps();
}

TEST_F(ShardMoveTest, RestoredSourceKeepsAnOlderCopyUnderAnotherName) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(destination);
  ASSERT_TRUE(write_block(*client, 1, 'b'));
  restore_group(source);
  resume_and_expect_consistency();
  const std::vector<std::string> names = list_volume_names();
  ASSERT_THAT(names, ElementsAre(kVolume, HasSubstr(".recovered-")));
  EXPECT_EQ(read_block(open_volume(names.back()), 1), make_block(0));
  EXPECT_NE(execute(get_volume_info, names.back()).id, execute(get_volume_info, kVolume).id);
  execute(detach_volumes, {names.back()});
  execute(delete_volumes, {names.back()});
  run_for(60s);
  move_volume(source);
  EXPECT_EQ(read_block(*client, 0), make_block('a'));
  EXPECT_EQ(read_block(*client, 1), make_block('b'));
  delete_volumes_and_expect_no_maps();
}

// The second move transfers the pin, which the restored shard's copy also names.
TEST_F(ShardMoveTest, DeletingAnOlderCopyKeepsThePinOfTheNewerOne) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  move_volume(destination);
  back_up();
  move_volume(source);
  restore_group(destination);
  resume_and_expect_consistency();
  const std::string copy = list_volume_names().back();
  ASSERT_THAT(copy, HasSubstr(".recovered-"));
  execute(delete_volumes, {copy});
  run_for(60s);
  EXPECT_EQ(read_block(open_volume(), 0), make_block('a'));
  delete_volumes_and_expect_no_maps();
}

TEST_F(ShardMoveTest, RestoredClusterGroupFindsTheVolumeInItsNewShard) {
  ASSERT_TRUE(write_block(*client, 0, 'a'));
  back_up();
  move_volume(destination);
  restore_group(ShardId());
  resume_and_expect_consistency();
  EXPECT_EQ(execute(get_volume_info, kVolume).shard, destination);
  move_volume(source);
  EXPECT_EQ(read_block(*client, 0), make_block('a'));
}

TEST_F(ShardMoveTest, MoveFinishesAfterAPowerLossAtAnyTime) {
  for (int count = 0; count < 24; ++count) {
    const char value = static_cast<char>('a' + count);
    ASSERT_TRUE(write_block(*client, 0, value));
    const ShardId shard = count % 2 == 0 ? destination : source;
    std::optional<Status> status;
    cluster->get_client().spawn(store_result(
        move_volumes_to_shard(cluster->make_context(), {kVolume}, shard, true), status));
    run_for(count * 700us);
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kMetadata)) {
      node->process.lose_power();
      node->process.restart();
    }
    ASSERT_TRUE(cluster->run_until([&] { return status.has_value(); }, 60s));
    ASSERT_TRUE(status.value()) << status.value().error().message;
    EXPECT_EQ(execute(get_volume_info, kVolume).shard, shard);
    EXPECT_EQ(read_block(*client, 0), make_block(value));
  }
  delete_volumes_and_expect_no_maps();
}

}  // namespace
}  // namespace caldera::management
