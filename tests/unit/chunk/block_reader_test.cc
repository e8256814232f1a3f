#include "unit/chunk/object_io_fixture.h"

namespace caldera {
namespace {

class ChunkReadTest : public testing::Test, public ObjectIoFixture {
 protected:
  ChunkReadTest() : ObjectIoFixture(37) {}

  FakeStorageNode& get_holder(uint32_t index) { return get_node(chunk.placement[index]); }
  void read_first_block() { EXPECT_TRUE(read_chunk(chunk, {{0, 1}})); }

  Chunk chunk = write_chunk().value().chunk;
};

TEST_F(ChunkReadTest, HealthyBlockReadIsOneRequest) {
  EXPECT_TRUE(read_chunk(chunk, {{36, 1}}));
  EXPECT_EQ(get_read_count(), 1);
}

TEST_F(ChunkReadTest, ReadsSpansAcrossFragments) {
  EXPECT_TRUE(read_chunk(chunk, {{0, 1}, {2, 1}, {4, 13}, {17, 1}, {35, 2}}));
  EXPECT_TRUE(read_chunk(chunk, {}));
}

TEST_F(ChunkReadTest, RejectsInvalidSpans) {
  for (const std::vector<BlockSpan>& spans :
       std::vector<std::vector<BlockSpan>>{{{37, 1}}, {{5, 2}, {6, 1}}, {{UINT32_MAX, 2}}}) {
    EXPECT_TRUE(has_error(read_chunk(chunk, spans), ErrorCode::kInvalidArgument));
  }
}

TEST_F(ChunkReadTest, ReconstructsAroundACrashAnAbsenceAndACorruption) {
  get_holder(0).process.crash();
  get_holder(3).fragments.clear();
  get_fragment(chunk, 7)[kRowSize + 9] ^= 1;
  EXPECT_TRUE(read_chunk(chunk));
  EXPECT_TRUE(io.nodes.is_suspect(chunk.placement[0]));
  EXPECT_FALSE(io.nodes.is_suspect(chunk.placement[3]));
  EXPECT_TRUE(simulator.run_until([&] { return !get_holder(7).verified_fragments.empty(); }));
}

TEST_F(ChunkReadTest, RejectsIntactRowsFromAnotherPosition) {
  get_fragment(chunk, 0) = get_fragment(chunk, 1);
  std::string& rows = get_fragment(chunk, 2);
  std::ranges::rotate(rows, rows.begin() + kRowSize);
  EXPECT_TRUE(read_chunk(chunk));
}

TEST_F(ChunkReadTest, DistinguishesLossFromUnavailability) {
  for (const uint32_t index : {0, 1, 2}) {
    get_holder(index).fragments.clear();
  }
  get_holder(9).process.crash();
  EXPECT_TRUE(has_error(read_chunk(chunk), ErrorCode::kUnavailable));
  get_holder(10).fragments.clear();
  EXPECT_TRUE(has_error(read_chunk(chunk), ErrorCode::kDataLost));
  EXPECT_TRUE(read_chunk(chunk, {{36, 1}}));
}

TEST_F(ChunkReadTest, UsesTheIntactRowsOfDamagedShortAndMissingFragments) {
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    get_fragment(chunk, index)[index % 4 * kRowSize] ^= 1;
  }
  get_fragment(chunk, 2).resize(4 * kRowSize);
  chunk.missing_fragments = kAllFragmentsMask;
  EXPECT_TRUE(read_chunk(chunk));
}

TEST_F(ChunkReadTest, LostRowCostsOnlyItsDamagedDataCells) {
  constexpr uint32_t kRowCount = 5;
  for (const uint32_t index : {0, 1, 8, 9}) {
    get_fragment(chunk, index)[kRowSize] ^= 1;
  }
  EXPECT_TRUE(has_error(read_chunk(chunk, {{1, 1}}), ErrorCode::kDataLost));
  EXPECT_TRUE(read_chunk(chunk, {{0, 1}, {2, 4}, {7, 30}}));
  const BlockSpan span{0, chunk.block_count};
  const auto salvaged = run(io.reader.read_chunk(kShard, chunk, {&span, 1},
                                                 ReadPriority::kBackground, SkippedBlocks::kLost));
  for (uint32_t block = 0; block < chunk.block_count; ++block) {
    EXPECT_EQ(salvaged.value()[block].empty(), block == 1 || block == kRowCount + 1) << block;
  }
}

TEST_F(ChunkReadTest, DamagedFragmentOnAnUnreachableNodeIsNotLost) {
  for (const uint32_t index : {0, 1, 2, 3}) {
    chunk.missing_fragments |= to_fragment_mask(index);
    get_holder(index).process.crash();
  }
  EXPECT_TRUE(has_error(read_chunk(chunk), ErrorCode::kUnavailable));
}

TEST_F(ChunkReadTest, ReadOfADeletedChunkDoesNotWaitForAFrozenNode) {
  for (FakeStorageNode& node : nodes) {
    node.fragments.clear();
  }
  get_holder(3).process.pause();
  EXPECT_LT(measure_duration([&] { EXPECT_FALSE(read_chunk(chunk)); }), 10ms);
}

TEST_F(ChunkReadTest, SkipsAKnownMissingFragment) {
  chunk.missing_fragments = to_fragment_mask(0);
  read_first_block();
  EXPECT_EQ(get_holder(0).read_count, 0);
  EXPECT_EQ(get_read_count(), kDataFragmentCount);
}

TEST_F(ChunkReadTest, FrozenNodesDelayOnlyTheFirstRead) {
  get_holder(0).process.pause();
  EXPECT_LT(measure_duration([&] { read_first_block(); }), 20ms);
  get_holder(1).process.pause();
  get_holder(9).process.pause();
  EXPECT_LT(measure_duration([&] { read_first_block(); }), 30ms);
  for (int iteration = 0; iteration < 100; ++iteration) {
    simulator.run_for(200ms);
    ASSERT_LT(measure_duration([&] { read_first_block(); }), 3ms);
  }
}

TEST_F(ChunkReadTest, HedgeDelayAdaptsToASlowCluster) {
  for (FakeStorageNode& node : nodes) {
    node.delay = 50ms;
  }
  for (int iteration = 0; iteration < 30; ++iteration) {
    read_first_block();
  }
  simulator.run_for(10s);
  const uint64_t initial_count = get_read_count();
  read_first_block();
  EXPECT_EQ(get_read_count(), initial_count + 1);
}

TEST(BlockReaderTest, SplitsLargeReads) {
  ObjectIoFixture fixture(kDataFragmentCount * kMaxRowsPerRead + 1);
  const Chunk chunk = fixture.write_chunk().value().chunk;
  EXPECT_TRUE(fixture.read_chunk(chunk));
  EXPECT_EQ(fixture.get_node(chunk.placement[0]).read_count, 2);
  fixture.get_node(chunk.placement[0]).process.crash();
  EXPECT_TRUE(fixture.read_chunk(chunk));
}

TEST(BlockReaderTest, ReconstructionReusesTheOtherFragmentsOfTheRead) {
  ObjectIoFixture fixture(256);
  Chunk chunk = fixture.write_chunk().value().chunk;
  chunk.missing_fragments = to_fragment_mask(1) | to_fragment_mask(6);
  EXPECT_TRUE(fixture.read_chunk(chunk));
  EXPECT_EQ(fixture.get_read_count(), kDataFragmentCount);
}

class SegmentReadTest : public testing::Test, public ObjectIoFixture {
 protected:
  SegmentReadTest() : ObjectIoFixture(150) {}

  Segment segment = create_segment(blocks);
};

TEST_F(SegmentReadTest, HealthyReadUsesOnlyDataFragments) {
  EXPECT_TRUE(read_segment(segment, 7));
  EXPECT_EQ(get_read_count(), kDataFragmentCount);
}

TEST_F(SegmentReadTest, ReconstructsAroundACrashAPauseAndAShortFragment) {
  get_node(segment.placement[1]).process.crash();
  get_node(segment.placement[8]).process.pause();
  get_fragment(segment, 6).resize(kCellSize);
  EXPECT_TRUE(read_segment(segment));
}

TEST_F(SegmentReadTest, FindsTheIntactCellsUntilFourAreCorrupt) {
  for (const uint32_t index : {0, 5, 9}) {
    get_fragment(segment, index)[3 * kCellSize] ^= 1;
  }
  get_fragment(segment, 2)[4 * kCellSize] ^= 1;
  EXPECT_TRUE(read_segment(segment));
  get_fragment(segment, 2)[3 * kCellSize + 1] ^= 1;
  get_fragment(segment, 3)[3 * kCellSize] ^= 1;
  EXPECT_TRUE(has_error(read_segment(segment), ErrorCode::kDataLost));
}

TEST_F(SegmentReadTest, UsesTheCellsOfShortFragments) {
  for (const uint32_t index : {0, 1, 2}) {
    get_fragment(segment, index).resize(kCellSize);
    get_fragment(segment, index + 3)[0] ^= 1;
  }
  EXPECT_TRUE(read_segment(segment));
}

TEST(HedgeBudgetTest, AllowsABurstAndThenAFractionOfTheRequests) {
  HedgeBudget budget(0.25, 2);
  size_t hedge_count = 0;
  for (int iteration = 0; iteration < 100; ++iteration) {
    hedge_count += budget.try_acquire() ? 1 : 0;
    budget.record_request();
  }
  EXPECT_EQ(hedge_count, 26);
}

}  // namespace
}  // namespace caldera
