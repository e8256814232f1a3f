#include <set>

#include "chunk/chunk_repair.h"
#include "unit/chunk/object_io_fixture.h"

namespace caldera {
namespace {

void expect_fully_redundant(ObjectIoFixture& fixture, const Chunk& chunk) {
  EXPECT_TRUE(has_distinct_hosts(chunk.placement));
  const ParityReport report = fixture.run(verify_parity(fixture.io, FakeCluster::kShard, chunk));
  EXPECT_EQ(report.lost_fragments | report.unreachable_fragments, 0);
  EXPECT_TRUE(report.is_consistent);
  EXPECT_TRUE(fixture.read_chunk(chunk));
}

// Makes `node` part of every placement, since it has the most free space.
FakeStorageNode& prefer_node(FakeCluster& cluster, size_t index) {
  cluster.nodes[index].capacity_bytes *= 2;
  cluster.refresh_view();
  return cluster.nodes[index];
}

TEST(ChunkWriterTest, StoresChunksOfAnySize) {
  for (const size_t block_count : {1, 7, 8, 9, 300}) {
    ObjectIoFixture fixture(block_count);
    const WrittenChunk written = fixture.write_chunk().value();
    EXPECT_EQ(written.chunk.live_block_count, block_count);
    EXPECT_TRUE(written.chunk.replacements.empty());
    EXPECT_EQ(fixture.session.get_watermark(), written.chunk.id.sequence);
    expect_fully_redundant(fixture, written.chunk);
  }
}

TEST(ChunkWriterTest, LaysBlocksOutInContiguousFragments) {
  ObjectIoFixture fixture(9);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  EXPECT_EQ(fixture.get_fragment(chunk, 1).substr(kRowSize, kBlockSize),
            to_string_view(fixture.blocks[3].get_bytes()));
  EXPECT_EQ(fixture.get_fragment(chunk, 4).substr(kRowSize, kBlockSize),
            std::string(kBlockSize, '\0'));
}

TEST(ChunkWriterTest, RejectsInvalidSizes) {
  ObjectIoFixture fixture(0);
  for (const size_t size : {0U, 100U, (kMaxChunkBlockCount + 1) * kBlockSize}) {
    fixture.blocks = {Buffer::allocate(size)};
    EXPECT_TRUE(has_error(fixture.write_chunk(), ErrorCode::kInvalidArgument));
  }
}

TEST(ChunkWriterTest, RedirectsFailedLateAndRejectedFragmentsUnderNewNames) {
  ObjectIoFixture fixture(20);
  prefer_node(fixture, 0).process.crash();
  prefer_node(fixture, 1).delay = 5s;
  prefer_node(fixture, 2).capacity_bytes = 1;
  Result<WrittenChunk> written;
  EXPECT_LT(fixture.measure_duration([&] { written = fixture.write_chunk(); }), 50ms);
  ASSERT_TRUE(written);
  EXPECT_EQ(written->chunk.replacements.size(), 3);
  EXPECT_EQ(written->reservations.size(), 4);
  expect_fully_redundant(fixture, written->chunk);

  fixture.simulator.run_for(10s);
  std::set<FragmentId> names;
  for (const FakeStorageNode& node : fixture.nodes) {
    for (const auto& [name, data] : node.fragments) {
      EXPECT_TRUE(names.insert(name).second);
    }
  }
  EXPECT_EQ(names.size(), kFragmentCount + 1);
}

TEST(ChunkWriterTest, WaitsForASlowNodeWithElevenHosts) {
  ObjectIoFixture fixture(20, {.node_count = 11});
  fixture.nodes[0].delay = 3s;
  const Chunk chunk = fixture.write_chunk().value().chunk;
  EXPECT_TRUE(chunk.replacements.empty());
  expect_fully_redundant(fixture, chunk);
}

TEST(ChunkWriterTest, FailsWithTenHosts) {
  ObjectIoFixture fixture(20, {.node_count = 11});
  fixture.nodes[0].capacity_bytes = 1;
  EXPECT_TRUE(has_error(fixture.write_chunk(), ErrorCode::kNoSpace));
  fixture.nodes[0].capacity_bytes = kGiB;
  fixture.nodes[0].process.crash();
  fixture.simulator.run_for(1s);
  EXPECT_TRUE(has_error(fixture.write_chunk(), ErrorCode::kUnavailable));
}

TEST(ChunkWriterTest, DoesNotReplaceAFullNodeWithOneThatIsDown) {
  ObjectIoFixture fixture(20, {.node_count = 12});
  fixture.nodes[0].process.pause();
  fixture.get_node_info(fixture.nodes[0].id).set_is_up(false);
  fixture.simulator.run_for(2s);
  fixture.nodes[1].capacity_bytes = 1;
  EXPECT_TRUE(has_error(fixture.write_chunk(), ErrorCode::kNoSpace));
}

TEST(ChunkWriterTest, WritesAndReadsSurviveAnyThreeFaultyNodes) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    ObjectIoFixture fixture(20, {.seed = seed, .rack_count = 4});
    const Chunk earlier = fixture.write_chunk().value().chunk;
    const size_t first = fixture.simulator.get_random().draw_below(12);
    fixture.nodes[first].process.lose_power();
    fixture.nodes[first + 1].process.crash();
    fixture.simulator.get_links().block_link(fixture.nodes[first + 2].process.get_name(), "client");
    expect_fully_redundant(fixture, fixture.write_chunk().value().chunk);
    EXPECT_TRUE(fixture.read_chunk(earlier));
  }
}

TEST(ChunkRepairTest, RebuildsInPlaceOrOnAnotherNode) {
  ObjectIoFixture fixture(kDataFragmentCount * kMaxRowsPerRead + 1);
  Chunk chunk = fixture.write_chunk().value().chunk;
  fixture.get_node(chunk.placement[2]).fragments.clear();
  fixture.get_node(chunk.placement[9]).process.crash();
  fixture.get_node_info(chunk.placement[4]).set_state(proto::NODE_STATE_DRAINING);
  fixture.refresh_view();
  chunk.missing_fragments = to_fragment_mask(2);
  const FragmentMask targets = to_fragment_mask(2) | to_fragment_mask(4) | to_fragment_mask(9);

  const WrittenChunk repaired =
      fixture.run(rebuild_fragments(fixture.io, fixture.session, chunk, targets)).value();
  EXPECT_EQ(repaired.chunk.placement[2], chunk.placement[2]);
  EXPECT_NE(repaired.chunk.placement[4], chunk.placement[4]);
  EXPECT_EQ(repaired.chunk.replacements.size(), 3);
  EXPECT_EQ(repaired.chunk.missing_fragments, 0);
  expect_fully_redundant(fixture, repaired.chunk);
}

TEST(ChunkRepairTest, RedirectsALateFragment) {
  ObjectIoFixture fixture(20);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  FakeStorageNode& slow_node = *std::ranges::find_if(fixture.nodes, [&](const auto& node) {
    return std::ranges::count(chunk.placement, node.id) == 0;
  });
  slow_node.delay = 8s;
  fixture.get_node_info(chunk.placement[2]).set_state(proto::NODE_STATE_DRAINING);
  slow_node.capacity_bytes *= 2;
  fixture.refresh_view();

  const auto repaired =
      fixture.run(rebuild_fragments(fixture.io, fixture.session, chunk, to_fragment_mask(2)));
  EXPECT_NE(repaired.value().chunk.placement[2], slow_node.id);
  EXPECT_EQ(repaired->reservations.size(), 2);
  expect_fully_redundant(fixture, repaired->chunk);
}

// The source of the move is full, and the only other node is the fourth of its rack.
TEST(ChunkRepairTest, MoveKeepsTheRackLimitIfItsDestinationIsLateOrFails) {
  enum class Fault : uint8_t { kLate, kCrashed, kKnownDown };
  for (const Fault fault : {Fault::kLate, Fault::kCrashed, Fault::kKnownDown}) {
    SCOPED_TRACE(static_cast<int>(fault));
    const bool is_late = fault == Fault::kLate;
    ObjectIoFixture fixture(20, {.node_count = 13, .rack_count = 4});
    FakeStorageNode& source = fixture.nodes[3];
    FakeStorageNode& destination = fixture.nodes[11];
    FakeStorageNode& fourth_node = fixture.nodes[12];
    const auto set_spare_state = [&](proto::NodeState state) {
      fixture.get_node_info(destination.id).set_state(state);
      fixture.get_node_info(fourth_node.id).set_state(state);
      fixture.refresh_view();
    };
    set_spare_state(proto::NODE_STATE_DRAINING);
    const Chunk chunk = fixture.write_chunk().value().chunk;
    source.capacity_bytes = 1;
    fixture.simulator.run_for(5s);
    set_spare_state(proto::NODE_STATE_ACTIVE);
    if (is_late) {
      destination.delay = 8s;
    } else {
      destination.process.crash();
    }
    if (fault == Fault::kKnownDown) {
      fixture.get_node_info(destination.id).set_is_up(false);
      fixture.refresh_view();
    }

    const auto index = std::ranges::find(chunk.placement, source.id) - chunk.placement.begin();
    const auto moved =
        fixture.run(rebuild_fragments(fixture.io, fixture.session, chunk, to_fragment_mask(index),
                                      proto::SPACE_CLASS_MOVE, destination.id));
    EXPECT_EQ(moved.has_value(), is_late);
    EXPECT_TRUE(fourth_node.fragments.empty());
  }
}

TEST(ChunkRepairTest, SpareNodeThatIsDownFailsNoFragmentThatHasAWorkingNode) {
  for (const auto& [down_index, damaged_index] : {std::pair(2U, 5U), {5U, 2U}}) {
    SCOPED_TRACE(down_index);
    ObjectIoFixture fixture(20, {.node_count = kFragmentCount + 1});
    Chunk chunk = fixture.write_chunk().value().chunk;
    for (FakeStorageNode& node : fixture.nodes) {
      if (node.id == chunk.placement[down_index] || !std::ranges::count(chunk.placement, node.id)) {
        node.process.crash();
        fixture.get_node_info(node.id).set_is_up(false);
      }
    }
    fixture.refresh_view();
    chunk.missing_fragments = to_fragment_mask(damaged_index);

    const auto repaired = fixture.run(
        rebuild_fragments(fixture.io, fixture.session, chunk,
                          to_fragment_mask(down_index) | to_fragment_mask(damaged_index)));
    ASSERT_TRUE(repaired) << repaired.error().message;
    EXPECT_EQ(repaired->rebuilt_fragments, to_fragment_mask(damaged_index));
  }
}

TEST(ChunkRepairTest, RebuildsElevenDamagedFragmentsOnElevenHosts) {
  ObjectIoFixture fixture(4 * kDataFragmentCount, {.node_count = kFragmentCount});
  Chunk chunk = fixture.write_chunk().value().chunk;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    fixture.get_fragment(chunk, index)[index % 4 * kRowSize] ^= 1;
  }
  chunk.missing_fragments = kAllFragmentsMask;
  const auto repaired =
      fixture.run(rebuild_fragments(fixture.io, fixture.session, chunk, kAllFragmentsMask));
  expect_fully_redundant(fixture, repaired.value().chunk);
}

TEST(ChunkRepairTest, KeepsOnlyTheFragmentsWithALostRow) {
  ObjectIoFixture fixture(2 * kDataFragmentCount);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  for (uint32_t index = 0; index < 5; ++index) {
    fixture.get_fragment(chunk, index)[index / 4 * kRowSize] ^= 1;
  }
  const RebuiltChunk repaired =
      fixture.run(rebuild_fragments(fixture.io, fixture.session, chunk, 0b11111)).value();
  EXPECT_TRUE(has_error(repaired.status, ErrorCode::kDataLost));
  ASSERT_EQ(repaired.chunk.replacements.size(), 1);
  EXPECT_EQ(repaired.chunk.replacements[0].index, 4);
}

TEST(ChunkRepairTest, ConcurrentRebuildsShareTheReadWindow) {
  constexpr size_t kRebuildCount = 8;
  std::optional<std::vector<Result<RebuiltChunk>>> results;
  ObjectIoFixture fixture(kDataFragmentCount * kMaxRowsPerRead);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  FakeStorageNode& source = fixture.get_node(chunk.placement[0]);
  source.delay = 100ms;
  std::vector<Task<Result<RebuiltChunk>>> rebuilds;
  rebuilds.reserve(kRebuildCount);
  for (size_t index = 0; index < kRebuildCount; ++index) {
    rebuilds.push_back(rebuild_fragments(fixture.io, fixture.session, chunk, to_fragment_mask(0)));
  }
  fixture.client.spawn(store_result(wait_for_all(std::move(rebuilds)), results));
  fixture.simulator.run_for(source.delay / 2);
  EXPECT_EQ(source.read_count,
            kRepairReadWindowBytes / (kDataFragmentCount * kMaxRowsPerRead * kRowSize));
  EXPECT_TRUE(fixture.simulator.run_until([&] { return results.has_value(); }));
}

TEST(ChunkRepairTest, VerifyParityClassifiesDamage) {
  ObjectIoFixture fixture(20);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  fixture.get_fragment(chunk, 1)[0] ^= 1;
  fixture.get_node(chunk.placement[2]).process.crash();
  std::string& parity = fixture.get_fragment(chunk, 10);
  parity[0] ^= 1;
  write_row_checksum(std::as_writable_bytes(std::span(parity)).first(kRowSize),
                     compute_fragment_seed(FakeCluster::kShard, chunk.id, 10), 0);

  const ParityReport report = fixture.run(verify_parity(fixture.io, FakeCluster::kShard, chunk));
  EXPECT_EQ(report.lost_fragments, to_fragment_mask(1));
  EXPECT_EQ(report.unreachable_fragments, to_fragment_mask(2));
  EXPECT_FALSE(report.is_consistent);
}

}  // namespace
}  // namespace caldera
