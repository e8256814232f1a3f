// Damage to chosen cells of chunks, run pages and segments, on the disks of a simulated cluster.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "chunk/fragment_mask.h"
#include "cluster/gateway_fixture.h"
#include "management/attachments.h"
#include "management/check.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/status.h"
#include "management/usage.h"
#include "management/volumes.h"
#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"
#include "protocol/volume_methods.h"

namespace caldera {
namespace {

using management::Health;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;

constexpr ShardId kShard(1);
constexpr uint64_t kBlockCount = kMiB / kBlockSize;

enum class Damage { kBitFlip, kUnreadableSector };

using BlockSet = std::set<uint64_t>;

class DamageTest : public GatewayFixture, public testing::WithParamInterface<Damage> {
 protected:
  void SetUp() override { start_and_connect({}); }

  void start_and_connect(simulation::ClusterConfiguration configuration) {
    configuration.metadata.raft.store.checkpoint_interval_bytes = 4 * kKiB;
    start_cluster(configuration);
    client_ = &connect(volume_uri);
  }

  template <typename Request, typename Response>
  Response call_shard(rpc::Method<Request, Response> method, Request request = {}) {
    return run(cluster->make_context().cluster.call_shard(kShard, method, request)).value();
  }

  proto::MapRoot load_root() {
    proto::LoadMapRequest request;
    request.set_map(call_shard(methods::kListVolumes).volumes(0).map());
    return call_shard(methods::kLoadMap, request);
  }

  proto::Range load_range() {
    proto::LoadRangeRequest request;
    request.set_map(load_root().header().map());
    return call_shard(methods::kLoadRange, request).range();
  }

  void write_blocks(uint64_t first_block, uint32_t block_count = 1) {
    const Buffer data = cluster->get_simulator().get_random().draw_buffer(block_count * kBlockSize);
    ASSERT_TRUE(
        run(client_->call(nbd::Command::kWrite, first_block * kBlockSize, data.size(), data)));
    content_.replace(first_block * kBlockSize, data.size(), to_string_view(data.get_bytes()));
  }

  void discard_block(uint64_t block) {
    ASSERT_TRUE(run(client_->call(nbd::Command::kTrim, block * kBlockSize, kBlockSize, {})));
    content_.replace(block * kBlockSize, kBlockSize, make_block(0));
  }

  Chunk write_chunk() {
    write_blocks(0, kBlockCount);
    return from_proto(load_root().tail_chunks(0)).value();
  }

  // One append, so the node has one checksum for all cells of a fragment.
  Segment write_segment() {
    write_blocks(0, 32);
    return from_proto(load_root().segments(0)).value();
  }

  // Returns the page chunk of a run with several leaves, each in its own fragment.
  Chunk write_run_pages() {
    constexpr uint64_t kGrownBlockCount = 8192;
    content_.resize(kGrownBlockCount * kBlockSize);
    EXPECT_TRUE(run(management::resize_volume(cluster->make_context(), kVolume, content_.size())));
    client_ = &connect(volume_uri);
    for (uint64_t index = 0; index < kGrownBlockCount * 3 / 4; ++index) {
      write_blocks(cluster->get_simulator().get_random().draw_below(kGrownBlockCount));
      if (index % 1024 == 1023) {
        run_for(7s);
      }
    }
    run_for(20s);
    const proto::Range range = load_range();
    const ObjectId id = from_proto(range.runs(0).page_chunks(0));
    return from_proto(*std::ranges::find_if(
                          range.chunks(),
                          [&](const proto::Chunk& chunk) { return from_proto(chunk.id()) == id; }))
        .value();
  }

  // The row's checksum distinguishes it from copies in deleted chunks.
  void damage_cell(const Chunk& chunk, uint32_t index, uint32_t row) {
    damage_bytes(chunk.placement[index], chunk.get_fragment_id(kShard, index),
                 {row * kRowSize + 600, kRowSize - 600});
  }

  void damage_cell(const Segment& segment, uint32_t index, uint32_t block) {
    damage_bytes(segment.placement[index], {segment.id, kShard, index},
                 {block * kCellSize + 200, 64});
  }

  // Stores random data with a valid checksum.
  void replace_first_row(const Chunk& chunk, uint32_t index) {
    const Buffer row = cluster->get_simulator().get_random().draw_buffer(kRowSize);
    write_row_checksum(row.get_bytes(), compute_fragment_seed(kShard, chunk.id, index), 0);
    const NodeId node = chunk.placement[index];
    const std::string old_row = read_bytes(node, chunk.get_fragment_id(kShard, index), {0, 64});
    SimulatedDisk& disk = *find_node(node).disk;
    for (size_t offset = 0; (offset = find_bytes(disk, old_row)) != std::string_view::npos;) {
      disk.write_directly(offset, row.get_bytes());
    }
  }

  void undo_damage() {
    for (const auto& [disk, offset, sector] : original_sectors_) {
      disk->write_directly(offset, sector.get_bytes());
    }
  }

  // Empties the write buffer and the caches.
  void restart_gateway() {
    get_process(NodeRole::kGateway).crash();
    get_process(NodeRole::kGateway).restart();
    client_ = &connect(volume_uri);
  }

  void restart_metadata_nodes() {
    for (simulation::Node* const node : cluster->get_nodes(NodeRole::kMetadata)) {
      node->process.crash();
      node->process.restart();
    }
  }

  // Fails the test if a block has wrong content.
  BlockSet find_failing_blocks(nbd::Client& client) {
    BlockSet blocks;
    for (uint64_t block = 0; block < content_.size() / kBlockSize; ++block) {
      const auto data = run(client.call(nbd::Command::kRead, block * kBlockSize, kBlockSize, {}));
      if (data) {
        EXPECT_TRUE(to_string_view(data->get_bytes()) ==
                    content_.substr(block * kBlockSize, kBlockSize))
            << block;
      } else {
        blocks.insert(block);
      }
    }
    if (blocks.empty()) {
      const auto data = run(client.call(nbd::Command::kRead, 0, content_.size(), {}));
      EXPECT_TRUE(data && to_string_view(data->get_bytes()) == content_);
    }
    return blocks;
  }

  BlockSet find_failing_blocks() {
    restart_gateway();
    return find_failing_blocks(*client_);
  }

  management::CheckReport run_check(bool is_deep) {
    return run(management::check_cluster(cluster->make_context(), {.is_deep = is_deep})).value();
  }

  Task<> reset_storage_connections(Duration delay) {
    co_await sleep_for(delay);
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      cluster->get_simulator().get_links().reset_connections(cluster->get_client().get_name(),
                                                             node->get_name());
    }
  }

  Task<Result<management::CheckReport>> check_with_connection_reset(Duration delay) {
    TaskScope faults;
    faults.spawn(reset_storage_connections(delay));
    co_return co_await management::check_cluster(cluster->make_context(), {});
  }

  std::map<std::string, BlockSet> list_reported_blocks(bool is_deep = false) {
    std::map<std::string, BlockSet> blocks;
    for (const management::UnreadableDisk& disk : run_check(is_deep).unreadable_disks) {
      for (const auto& [offset, length] : disk.ranges) {
        for (uint64_t byte = offset; byte < offset + length; byte += kBlockSize) {
          blocks[disk.get_name()].insert(byte / kBlockSize);
        }
      }
    }
    return blocks;
  }

  management::ClusterStatus get_status() {
    return run(management::get_status(cluster->make_context()));
  }

  void expect_loss_in_status() {
    run_for(20s);
    EXPECT_THAT(get_status().problems, Contains(HasSubstr("Data is lost")));
    EXPECT_THAT(get_status().problems, Not(Contains(HasSubstr("Start the"))));
  }

  void expect_full_recovery() {
    run_for(40s);
    EXPECT_THAT(get_status().problems, IsEmpty());
    EXPECT_THAT(run_check(true).problems, IsEmpty());
    EXPECT_THAT(find_failing_blocks(), IsEmpty());
  }

  // The three nodes hold undamaged fragments of `placement`.
  void expect_failing_blocks_without_three_nodes(const Placement& placement,
                                                 const BlockSet& expected) {
    for (const NodeId node : std::span(placement).subspan(4, 3)) {
      find_node(node).process.pause();
    }
    EXPECT_EQ(list_reported_blocks()[kVolume], expected);
    for (const NodeId node : std::span(placement).subspan(4, 3)) {
      find_node(node).process.resume();
    }
    run_for(10s);
  }

  void create_clone() {
    ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{kVolume, "old"}})));
    ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {kVolume, "old"}, "clone")));
  }

  // Returns the blocks that the damage costs.
  BlockSet lose_row(const Chunk& chunk) {
    for (const uint32_t index : {0, 1, 8, 9}) {
      damage_cell(chunk, index, 3);
    }
    EXPECT_THAT(list_reported_blocks(/*is_deep=*/true), Not(IsEmpty()));
    expect_loss_in_status();
    return {3, 3 + get_row_count(chunk.block_count)};
  }

  // Zeroes `blocks` in kVolume and in the volume `name`, whose connection it returns.
  nbd::Client& discard_in_both_volumes(const std::string& name, const BlockSet& blocks) {
    nbd::Client& client = connect(attach_volume(name));
    for (const uint64_t block : blocks) {
      discard_block(block);
      EXPECT_TRUE(run(client.call(nbd::Command::kTrim, block * kBlockSize, kBlockSize, {})));
    }
    return client;
  }

  void delete_snapshot(const std::string& volume, const std::string& name) {
    ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {{volume, name}})));
  }

  simulation::Node& find_node(NodeId id) {
    const std::string name = cluster->make_context().cluster.find_storage_node(id)->info.name();
    return *std::ranges::find(cluster->get_nodes(), name, &simulation::Node::get_name);
  }

 private:
  std::string read_bytes(NodeId node, FragmentId fragment, ByteRange range) {
    const auto bytes =
        run(cluster->make_context().cluster.read_from_node({{fragment, node}, {range}}));
    return std::string(to_string_view(bytes.value().get_bytes()));
  }

  static size_t find_bytes(SimulatedDisk& disk, std::string_view bytes) {
    return to_string_view(disk.read_directly(0, disk.get_size()).get_bytes()).find(bytes);
  }

  void damage_bytes(NodeId node, FragmentId fragment, ByteRange range) {
    SimulatedDisk& disk = *find_node(node).disk;
    const size_t position = find_bytes(disk, read_bytes(node, fragment, range));
    ASSERT_NE(position, std::string_view::npos);
    const uint64_t sector_offset = round_down(position, disk.get_sector_size());
    original_sectors_.emplace_back(&disk, sector_offset,
                                   disk.read_directly(sector_offset, disk.get_sector_size()));
    GetParam() == Damage::kBitFlip ? disk.corrupt_byte(position)
                                   : disk.make_sector_unreadable(position);
  }

  nbd::Client* client_ = nullptr;
  std::string content_ = std::string(kMiB, 0);
  std::vector<std::tuple<SimulatedDisk*, uint64_t, Buffer>> original_sectors_;
};

TEST_P(DamageTest, RepairsAChunkWithDamageInEveryFragment) {
  const Chunk chunk = write_chunk();
  get_process(NodeRole::kWorker).crash();
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    damage_cell(chunk, index, index % 4);
  }
  EXPECT_THAT(find_failing_blocks(), IsEmpty());
  EXPECT_THAT(list_reported_blocks(/*is_deep=*/true), IsEmpty());
  EXPECT_EQ(run_check(/*is_deep=*/false).corrupt_fragment_count, kFragmentCount);
  EXPECT_NE(get_status().health, Health::kOk);
  EXPECT_THAT(get_status().problems, Not(Contains(HasSubstr("Data is lost"))));
  get_process(NodeRole::kWorker).restart();
  expect_full_recovery();
}

TEST_P(DamageTest, DestagesASegmentWithDamageInEveryFragment) {
  const Segment segment = write_segment();
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    damage_cell(segment, index, 2 + index % 4 * 3);
  }
  EXPECT_THAT(find_failing_blocks(), IsEmpty());
  expect_full_recovery();
}

TEST_P(DamageTest, LostRowIsReportedForEachDiskUntilItIsOverwritten) {
  const Chunk chunk = write_chunk();
  create_clone();
  for (const uint32_t index : {0, 1, 8, 9}) {
    damage_cell(chunk, index, 3);
  }
  const BlockSet lost{3, 3 + get_row_count(kBlockCount)};
  EXPECT_THAT(list_reported_blocks(/*is_deep=*/true),
              ElementsAre(Pair("clone", lost), Pair("volume", lost), Pair("volume@old", lost)));
  expect_loss_in_status();
  EXPECT_EQ(find_failing_blocks(), lost);
  expect_failing_blocks_without_three_nodes(chunk.placement, lost);

  write_blocks(*lost.begin());
  discard_block(*lost.rbegin());
  EXPECT_THAT(list_reported_blocks(), ElementsAre(Pair("clone", lost), Pair("volume@old", lost)));
  ASSERT_TRUE(run(management::delete_volumes(cluster->make_context(), {"clone"})));
  ASSERT_TRUE(run(management::delete_snapshots(cluster->make_context(), {{kVolume, "old"}})));
  expect_full_recovery();
}

TEST_P(DamageTest, LossInADeletedSnapshotEndsWhenNoDescendantShowsIt) {
  const Chunk chunk = write_chunk();
  create_clone();
  ASSERT_TRUE(run(management::create_snapshots(cluster->make_context(), {{"clone", "middle"}})));
  ASSERT_TRUE(run(management::clone_volume(cluster->make_context(), {"clone", "middle"}, "leaf")));
  const BlockSet lost = lose_row(chunk);
  discard_in_both_volumes("clone", lost);
  delete_snapshot(kVolume, "old");
  delete_snapshot("clone", "middle");
  expect_loss_in_status();
  EXPECT_THAT(list_reported_blocks(), ElementsAre(Pair("leaf", lost)));

  discard_in_both_volumes("leaf", lost);
  expect_full_recovery();
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("clone"))), IsEmpty());
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("leaf"))), IsEmpty());
}

TEST_P(DamageTest, LossThatADeletedSnapshotDoesNotShowFlattensNoClone) {
  write_blocks(0);
  create_clone();
  delete_snapshot(kVolume, "old");
  lose_row(write_chunk());
  run_for(1min);
  EXPECT_THAT(run(management::list_cluster_usage(cluster->make_context())).value(),
              Contains(testing::Field(&management::Usage::dependents, ElementsAre("clone"))));
}

TEST_P(DamageTest, FlatteningFinishesOnceTheLostBlocksAreOverwritten) {
  const Chunk chunk = write_chunk();
  create_clone();
  const BlockSet lost = lose_row(chunk);
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  run_for(10s);

  discard_in_both_volumes("clone", lost);
  delete_snapshot(kVolume, "old");
  expect_full_recovery();
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("clone"))), IsEmpty());
}

class SmallChunkDamageTest : public DamageTest {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.worker.compaction.output_chunk_block_count = 8;
    start_and_connect(configuration);
  }
};

INSTANTIATE_TEST_SUITE_P(Damages, SmallChunkDamageTest, testing::Values(Damage::kBitFlip));

TEST_P(SmallChunkDamageTest, FlatteningDoesNotCopyAgainBeforeALostBlock) {
  const Chunk chunk = write_chunk();
  create_clone();
  for (const uint32_t index : {4, 5, 6, 7}) {
    damage_cell(chunk, index, 3);
  }
  const auto count_written_bytes = [&] {
    uint64_t byte_count = 0;
    for (const simulation::Node* node : cluster->get_nodes(simulation::NodeRole::kStorage)) {
      byte_count += node->disk->get_counters().written_bytes;
    }
    return byte_count;
  };
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  run_for(2min);

  const uint64_t initial_byte_count = count_written_bytes();
  run_for(1min);
  EXPECT_LT(count_written_bytes() - initial_byte_count, 2 * kMiB);

  undo_damage();
  ASSERT_TRUE(run(management::wait_until_flattened(cluster->make_context(), {"clone"})));
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("clone"))), IsEmpty());
}

TEST_P(DamageTest, LostRunPageOfADeletedSnapshotEndsWhenItsCloneDiscardsTheBlocks) {
  const Chunk pages = write_run_pages();
  create_clone();
  for (const uint32_t index : {1, 8, 9, 10}) {
    damage_cell(pages, index, 0);
  }
  discard_in_both_volumes("clone", list_reported_blocks(/*is_deep=*/true).at("clone"));
  delete_snapshot(kVolume, "old");
  expect_full_recovery();
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("clone"))), IsEmpty());
}

TEST_P(DamageTest, ConnectionResetDuringACheckIsNotReportedAsLoss) {
  const Chunk chunk = write_chunk();
  get_process(NodeRole::kWorker).crash();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(chunk, index, 3);
  }
  run_check(/*is_deep=*/true);
  run_for(1s);
  const Instant start_time = cluster->get_simulator().get_time();
  run_check(/*is_deep=*/false);
  const Duration check_duration = cluster->get_simulator().get_time() - start_time;
  for (Duration delay = 0s; delay < check_duration; delay += check_duration / 32) {
    const management::CheckReport report = run(check_with_connection_reset(delay)).value();
    ASSERT_EQ(report.unreadable_disks.size(), 1);
    ASSERT_EQ(report.unreadable_disks.front().get_unreadable_bytes(), 4 * kBlockSize);
  }
}

TEST_P(DamageTest, BoundedReportListsVolumesFirstAndCountsEveryByte) {
  const Chunk chunk = write_chunk();
  create_clone();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(chunk, index, 3);
  }
  const auto report = run(
      management::check_cluster(cluster->make_context(), {.is_deep = true, .max_range_count = 6}));
  std::map<std::string, size_t> range_counts;
  for (const management::UnreadableDisk& disk : report.value().unreadable_disks) {
    EXPECT_EQ(disk.get_unreadable_bytes(), 4 * kBlockSize);
    range_counts[disk.get_name()] = disk.ranges.size();
  }
  EXPECT_THAT(range_counts, ElementsAre(Pair("clone", 2), Pair(kVolume, 4), Pair("volume@old", 0)));
}

// As if the writer's memory had been corrupted between encoding and checksumming.
TEST_P(DamageTest, DeepCheckStartsTheRepairOfWrongCellsWithValidChecksums) {
  for (const std::vector<uint32_t>& indexes : {std::vector{2U}, {9U}, {8U, 9U, 10U}}) {
    const Chunk chunk = write_chunk();
    for (const uint32_t index : indexes) {
      replace_first_row(chunk, index);
    }
    EXPECT_EQ(run_check(/*is_deep=*/true).corrupt_fragment_count, indexes.size());
    expect_full_recovery();
  }
}

class FrequentScrubTest : public DamageTest {
 protected:
  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.storage.scrub.pass_interval = 10s;
    start_and_connect(configuration);
  }
};

// A known issue: a scrub pass verifies checksums, and only a deep check compares the parity.
TEST_F(FrequentScrubTest, WrongCellWithAValidChecksumIsRepaired) {
  replace_first_row(write_chunk(), 2);
  run_for(1min);

  const uint64_t corrupt_count = run_check(/*is_deep=*/true).corrupt_fragment_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(corrupt_count, 0), "corrupt_count");
}

TEST_P(DamageTest, LostRowRecoversWhenItsCellsReturn) {
  const Chunk chunk = write_chunk();
  create_clone();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(chunk, index, 3);
  }
  ASSERT_TRUE(run(management::start_flattening(cluster->make_context(), {"clone"})));
  expect_loss_in_status();
  EXPECT_THAT(get_status().problems, Contains(HasSubstr("flattening that needs these blocks")));
  undo_damage();
  expect_full_recovery();
  ASSERT_TRUE(run(management::wait_until_flattened(cluster->make_context(), {"clone"})));
  EXPECT_THAT(find_failing_blocks(connect(attach_volume("clone"))), IsEmpty());
}

TEST_P(DamageTest, LostJournalBlockIsDestagedAndRecoversWhenItsCellsReturn) {
  const Segment segment = write_segment();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(segment, index, 5);
  }
  // A sector holds parts of two cells.
  const BlockSet lost = find_failing_blocks();
  EXPECT_THAT(lost, testing::AllOf(Contains(5), testing::IsSubsetOf({4, 5, 6})));
  expect_loss_in_status();
  EXPECT_THAT(load_root().tail(), IsEmpty());
  restart_metadata_nodes();
  expect_loss_in_status();
  expect_failing_blocks_without_three_nodes(segment.placement, lost);
  undo_damage();
  expect_full_recovery();
  EXPECT_THAT(load_root().segments(), IsEmpty());
}

TEST_P(DamageTest, OverwritingALostJournalBlockReleasesItsSegment) {
  const Segment segment = write_segment();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(segment, index, 5);
  }
  get_process(NodeRole::kGateway).crash();
  run_for(20s);  // The session expires, and a worker destages the segment.
  restart_gateway();
  expect_loss_in_status();
  for (const uint64_t block : find_failing_blocks()) {
    write_blocks(block);
  }
  expect_full_recovery();
}

TEST_P(DamageTest, LostLastBlockOfAnUnalignedSizeCanBeOverwritten) {
  ASSERT_TRUE(run(management::resize_volume(cluster->make_context(), kVolume, kMiB + 1024)));
  const auto write_last_block = [&](uint32_t length, char value) {
    return wait_for_reply(
        start_request(connect(volume_uri), nbd::Command::kWrite, kMiB, length, value));
  };
  ASSERT_TRUE(write_last_block(1024, 'a'));
  const Segment segment = from_proto(load_root().segments(0)).value();
  get_process(NodeRole::kGateway).crash();
  for (const uint32_t index : {0, 8, 9, 10}) {
    damage_cell(segment, index, 0);
  }
  get_process(NodeRole::kGateway).restart();
  EXPECT_FALSE(write_last_block(512, 'b'));
  ASSERT_TRUE(write_last_block(1024, 'c'));
  const Result<Buffer>& data =
      wait_for_reply(start_request(connect(volume_uri), nbd::Command::kRead, kMiB, 1024));
  EXPECT_EQ(to_string_view(data.value().get_bytes()), std::string(1024, 'c'));
}

TEST_P(DamageTest, RowsThatNeedADeadNodeBlockNeitherDestagingNorSalvage) {
  const Chunk chunk = write_chunk();
  const Segment segment = write_segment();
  const NodeId dead_node = *std::ranges::find_first_of(chunk.placement, segment.placement);
  const auto damage_three_cells = [&](const auto& object) {
    for (uint32_t index = 1, count = 0; count < kParityFragmentCount; ++index) {
      if (object.placement[index] != dead_node) {
        damage_cell(object, index, 5);
        ++count;
      }
    }
  };
  damage_three_cells(chunk);
  damage_three_cells(segment);
  find_node(dead_node).process.crash();
  restart_gateway();
  run_for(60s);
  EXPECT_THAT(load_root().tail(), IsEmpty());
  const proto::Range range = load_range();
  const auto salvaged = std::ranges::find(range.chunks(), true, &proto::Chunk::has_lost_rows);
  ASSERT_NE(salvaged, range.chunks().end());
  EXPECT_LE(salvaged->live_block_count(), kParityFragmentCount + 1);
  find_node(dead_node).process.restart();
  expect_full_recovery();
}

TEST_P(DamageTest, LostRunPageCostsOnlyTheBlocksThatItMaps) {
  const Chunk pages = write_run_pages();
  ASSERT_GE(pages.block_count, 3);
  for (const uint32_t index : {1, 8, 9, 10}) {
    damage_cell(pages, index, 0);
  }
  const BlockSet lost = find_failing_blocks();
  ASSERT_THAT(lost, Not(IsEmpty()));
  EXPECT_GT(*lost.begin(), 0);
  EXPECT_THAT(list_reported_blocks(), ElementsAre(Pair(kVolume, lost)));
  expect_loss_in_status();

  for (int count = 0; count < 20; ++count) {
    write_blocks(0);
    run_for(2s);
  }
  EXPECT_LE(load_range().runs_size(), JobOptions().max_run_count);
  for (const uint64_t block : lost) {
    discard_block(block);
  }
  expect_full_recovery();
}

// Each write of 8 blocks causes a destage, which edits the map.
class BusyMapDamageTest : public DamageTest {
 protected:
  static constexpr uint32_t kDestageBlockCount = 8;

  void SetUp() override {
    simulation::ClusterConfiguration configuration;
    configuration.gateway.destage.max_tail_entry_count = 2 * kDestageBlockCount;
    start_and_connect(configuration);
  }

  nbd::Client& connect_to_snapshot_over_slow_links() {
    const std::string gateway = get_process(NodeRole::kGateway, 1).get_name();
    const auto attachments =
        run(management::attach_snapshots(cluster->make_context(), {{kVolume, "old"}}, {gateway}));
    nbd::Client& reader = connect(nbd::parse_uri(attachments.value().front().uri).value());
    for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      cluster->get_simulator().get_links().set_link_delay(gateway, node->get_name(), 100ms);
    }
    return reader;
  }

  static Task<> write_repeatedly(nbd::Client& client, Buffer data) {
    while (co_await client.call(nbd::Command::kWrite, kMiB - data.size(), data.size(), data)) {
      co_await sleep_for(20ms);
    }
  }

  Task<bool> is_read_failing_during_writes(nbd::Client& reader, nbd::Client& writer, uint64_t block,
                                           uint32_t block_count = 1) {
    TaskScope writes;
    writes.spawn(write_repeatedly(writer, cluster->get_simulator().get_random().draw_buffer(
                                              kDestageBlockCount * kBlockSize)));
    co_await sleep_for(3s);
    EXPECT_FALSE(writes.empty());
    const auto result = co_await run_until_deadline(
        reader.call(nbd::Command::kRead, block * kBlockSize, block_count * kBlockSize, {}),
        get_time() + 8s);
    co_return result&& has_error(*result, ErrorCode::kIo);
  }
};

TEST_P(BusyMapDamageTest, ReadOfALostBlockFailsAlthoughEveryAttemptOverlapsAnEdit) {
  const Chunk chunk = write_chunk();
  create_clone();
  get_process(NodeRole::kWorker).crash();
  for (const uint32_t index : {0, 1, 2, 3}) {
    damage_cell(chunk, index, 3);
  }
  nbd::Client& reader = connect_to_snapshot_over_slow_links();
  EXPECT_TRUE(run(is_read_failing_during_writes(reader, connect(volume_uri), 3)));
}

// The failures and the fragments that they name arrive in another order in each attempt.
TEST_P(BusyMapDamageTest, ReadOfSeveralLostChunksFailsAlthoughEveryAttemptOverlapsAnEdit) {
  constexpr uint32_t kChunkBlockCount = kBlockCount / 4;
  std::vector<SimulatedDisk::Image> old_images;
  for (const simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    old_images.push_back(node->disk->save_image());
  }
  for (uint64_t block = 0; block < kBlockCount; block += kChunkBlockCount) {
    write_blocks(block, kChunkBlockCount);
  }
  create_clone();
  get_process(NodeRole::kWorker).crash();
  for (size_t index = 0; index < old_images.size(); ++index) {
    simulation::Node& node = cluster->get_node(NodeRole::kStorage, index);
    node.process.crash();
    node.disk->restore_image(old_images[index]);
    node.process.restart();
  }
  nbd::Client& reader = connect_to_snapshot_over_slow_links();
  EXPECT_TRUE(run(is_read_failing_during_writes(reader, connect(volume_uri), 0, kBlockCount)));
}

INSTANTIATE_TEST_SUITE_P(OneKind, BusyMapDamageTest, testing::Values(Damage::kBitFlip));
INSTANTIATE_TEST_SUITE_P(AllKinds, DamageTest,
                         testing::Values(Damage::kBitFlip, Damage::kUnreadableSector));

}  // namespace
}  // namespace caldera
