// The space that moves between shards and removals of shards reserve.
#include <gtest/gtest-spi.h>

#include <optional>
#include <string>
#include <vector>

#include "cluster/fault_fixture.h"
#include "management/shard_moves.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera::management {
namespace {

constexpr ShardId kSource{1};
constexpr ShardId kDestination{2};
constexpr uint32_t kWriteSize = 256 * kKiB;

class MoveSpaceTest : public FaultFixture {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration{.gateway_count = 1};
    configuration.disk.size = 16 * kMiB;
    configuration.metadata.initial_shard_count = 2;
    start_cluster(configuration);
    run_for(5s);
    capacity_bytes = get_status().writable_bytes;
  }

  // Creates `name` in `shard`, with data of `percent` of the cluster's capacity.
  nbd::Client& create_full_volume(const std::string& name, uint64_t percent,
                                  ShardId shard = kSource) {
    EXPECT_TRUE(run(create_volumes(cluster->make_context(), {name}, capacity_bytes / kMiB * kMiB)));
    EXPECT_TRUE(try_move(name, shard));
    nbd::Client& client = connect(attach_volume(name));
    write_data(client, percent, 'a');
    run_for(30s);
    return client;
  }

  void write_data(nbd::Client& client, uint64_t percent, char value) {
    for (uint64_t offset = 0; offset < capacity_bytes * percent / 100; offset += kWriteSize) {
      ASSERT_TRUE(
          wait_for_reply(start_request(client, nbd::Command::kWrite, offset, kWriteSize, value)));
    }
  }

  Status try_move(const std::string& name, ShardId shard = kDestination) {
    return run(move_volumes_to_shard(cluster->make_context(), {name}, shard, /*is_pinned=*/true));
  }

  Status try_removal() { return run(remove_shard(cluster->make_context(), kSource)); }

  VolumeInfo get_info(const std::string& name) {
    return run(get_volume_info(cluster->make_context(), name)).value();
  }

  uint64_t capacity_bytes = 0;
};

TEST_F(MoveSpaceTest, VolumeWhoseCopyDoesNotFitStays) {
  nbd::Client& client = create_full_volume("large", 55);
  EXPECT_TRUE(has_error(try_move("large"), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(try_removal(), ErrorCode::kNoSpace));
  EXPECT_EQ(get_info("large").shard, kSource);
  EXPECT_TRUE(try_move("large", kSource));
  write_data(client, 55, 'b');
}

TEST_F(MoveSpaceTest, ConcurrentMovesReserveSeparateSpace) {
  const std::vector<std::string> names{"first", "second"};
  for (const std::string& name : names) {
    create_full_volume(name, 20);
  }
  get_process(NodeRole::kWorker).crash();
  std::vector<Task<Status>> moves;
  moves.reserve(names.size());
  for (const std::string& name : names) {
    moves.push_back(move_volumes_to_shard(cluster->make_context(), {name}, kDestination, true));
  }
  const std::vector<Status> statuses = run(wait_for_all(std::move(moves)));
  const size_t refused_index = statuses[0] ? 1 : 0;
  ASSERT_TRUE(statuses[1 - refused_index]);
  ASSERT_TRUE(has_error(statuses[refused_index], ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(try_move(names[refused_index]), ErrorCode::kNoSpace));

  get_process(NodeRole::kWorker).restart();
  run_for(2min);
  EXPECT_TRUE(try_move(names[refused_index]));
}

TEST_F(MoveSpaceTest, CloneReservesNoSpaceForItsImage) {
  create_full_volume("image", 55);
  ASSERT_TRUE(run(create_snapshots(cluster->make_context(), {{"image", "base"}})));
  for (const std::string name : {"first", "second"}) {
    ASSERT_TRUE(run(clone_volumes_in_shard(cluster->make_context(), {"image", "base"}, {name},
                                           {.neighbor = "image"})));
    write_data(connect(attach_volume(name)), 1, 'b');
    EXPECT_TRUE(try_move(name));
  }
}

// Known issue: no flattening ends the reservation, because its copy would include the image.
TEST_F(MoveSpaceTest, MovedCloneDoesNotBlockLaterMoves) {
  create_full_volume("image", 30);
  ASSERT_TRUE(run(create_snapshots(cluster->make_context(), {{"image", "base"}})));
  ASSERT_TRUE(run(clone_volumes_in_shard(cluster->make_context(), {"image", "base"}, {"clone"},
                                         {.neighbor = "image"})));
  write_data(connect(attach_volume("clone")), 12, 'b');
  create_full_volume("other", 12);
  ASSERT_TRUE(try_move("clone"));
  run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_error(try_move("other"), ErrorCode::kNoSpace)),
                          "kNoSpace");
}

TEST_F(MoveSpaceTest, CopyStartsBeforeOtherWritesTakeItsSpace) {
  nbd::Client& client = create_full_volume("moved", 15);
  ASSERT_TRUE(try_move("moved"));
  run_for(1min);
  ASSERT_EQ(get_info("moved").chain_depth, 1);
  nbd::Client& other = create_full_volume("other", 40);
  run_for(1min);
  EXPECT_EQ(get_info("moved").chain_depth, 0);
  write_data(other, 55, 'b');
  write_data(client, 15, 'b');
}

TEST_F(MoveSpaceTest, RemovalMovesTheVolumesAsTheirCopiesFit) {
  constexpr int kVolumeCount = 6;
  std::vector<nbd::Client*> clients;
  clients.reserve(kVolumeCount);
  for (int index = 0; index < kVolumeCount; ++index) {
    clients.push_back(&create_full_volume(fmt::format("vm{}", index), 9));
  }
  get_process(NodeRole::kWorker).crash();
  ASSERT_TRUE(try_removal());
  run_for(30s);
  int moved_count = 0;
  for (int index = 0; index < kVolumeCount; ++index) {
    moved_count += get_info(fmt::format("vm{}", index)).shard == kDestination ? 1 : 0;
  }
  EXPECT_GE(moved_count, 1);
  EXPECT_LE(moved_count, 2);

  get_process(NodeRole::kWorker).restart();
  ASSERT_TRUE(run(wait_until_shard_empty(cluster->make_context(), kSource)));
  for (nbd::Client* const client : clients) {
    EXPECT_EQ(read_block(*client, 0), make_block('a'));
  }
}

TEST_F(MoveSpaceTest, RemovalIsRefusedWhileOtherReservationsBlockItsMoves) {
  create_full_volume("moved", 20, kDestination);
  create_full_volume("other", 20);
  get_process(NodeRole::kWorker).crash();
  ASSERT_TRUE(try_move("moved", kSource));
  EXPECT_TRUE(has_error(try_removal(), ErrorCode::kNoSpace));
}

TEST_F(MoveSpaceTest, RemovalIsRefusedIfTheCopiesOfClonesDoNotFit) {
  create_full_volume("image", 10);
  ASSERT_TRUE(run(create_snapshots(cluster->make_context(), {{"image", "base"}})));
  for (int index = 0; index < 10; ++index) {
    const std::string name = fmt::format("clone{}", index);
    ASSERT_TRUE(run(clone_volume(cluster->make_context(), {"image", "base"}, name)));
  }
  EXPECT_TRUE(has_error(try_removal(), ErrorCode::kNoSpace));
  EXPECT_EQ(get_status().shard_count, 2);
}

}  // namespace
}  // namespace caldera::management
