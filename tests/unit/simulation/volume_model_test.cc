#include "simulation/volume_model.h"

#include <gtest/gtest.h>

namespace caldera::simulation {
namespace {

using Outcome = VolumeModel::Outcome;

constexpr CellRange kBlock{0, kCellsPerBlock};

class VolumeModelTest : public testing::Test {
 protected:
  void write_block(WriteId id, Outcome outcome = Outcome::kAcknowledged,
                   VolumeModel::WriterRank rank = 1) {
    ASSERT_TRUE(model.finish_write(model.start_write(id, kBlock, rank), outcome));
  }

  Status read_cells(const CellValues& values) {
    return model.check_read(kBlock, values, model.advance_time());
  }

  Status read_block(WriteId id) { return read_cells(CellValues(kCellsPerBlock, id)); }

  VolumeModel model{CellValues(kCellsPerBlock, kZeros)};
};

TEST_F(VolumeModelTest, DetectsALostWrite) {
  write_block(1);
  write_block(2);
  EXPECT_FALSE(read_block(kZeros));
  EXPECT_FALSE(read_block(1));
  EXPECT_FALSE(read_block(3));
  EXPECT_TRUE(read_block(2));
}

TEST_F(VolumeModelTest, DetectsAReadThatReturnsToAnEarlierWrite) {
  write_block(1);
  model.start_write(2, kBlock, 1);
  EXPECT_TRUE(read_block(1));
  EXPECT_TRUE(read_block(2));
  EXPECT_FALSE(read_block(1));
}

TEST_F(VolumeModelTest, DetectsDiscardedDataThatComesBack) {
  write_block(1);
  model.start_write(kZeros, kBlock, 1);
  EXPECT_TRUE(read_block(kZeros));
  EXPECT_FALSE(read_block(1));
}

TEST_F(VolumeModelTest, DetectsATornBlock) {
  model.start_write(1, kBlock, 1);
  model.start_write(2, kBlock, 1);
  model.start_write(3, {2, 4}, 1);
  EXPECT_FALSE(read_cells({0, 0, 0, 0, 1, 1, 1, 1}));
  EXPECT_FALSE(read_cells({1, 1, 1, 1, 2, 2, 2, 2}));
  EXPECT_FALSE(read_cells({1, 1, 3, 1, 1, 1, 1, 1}));
  EXPECT_TRUE(read_cells({1, 1, 3, 3, 1, 1, 1, 1}));
}

TEST_F(VolumeModelTest, DetectsAFailedWriteThatReplacesALaterOne) {
  write_block(1, Outcome::kFailed);
  write_block(2);
  EXPECT_FALSE(read_block(1));
}

TEST_F(VolumeModelTest, DetectsARejectedWriteThatIsApplied) {
  write_block(1, Outcome::kRejected);
  EXPECT_FALSE(read_block(1));
  VolumeModel::Write& write = model.start_write(2, kBlock, 1);
  EXPECT_TRUE(read_block(2));
  EXPECT_FALSE(model.finish_write(write, Outcome::kRejected));
}

TEST_F(VolumeModelTest, DetectsALateWriteOfAnOlderConnection) {
  model.start_write(1, kBlock, 1);
  write_block(2, Outcome::kAcknowledged, 2);
  EXPECT_FALSE(read_block(1));
}

TEST_F(VolumeModelTest, DetectsAWriteThatIsAppliedAfterAFence) {
  model.start_write(1, kBlock, 1);
  model.fence_writes();
  EXPECT_TRUE(read_block(kZeros));
  EXPECT_FALSE(read_block(1));
}

TEST_F(VolumeModelTest, BoundsTheContentOfASnapshot) {
  write_block(1);
  write_block(2);
  const VolumeModel::Time start_time = model.advance_time();
  write_block(3);
  const VolumeModel::Interval interval{start_time, model.advance_time()};
  write_block(4);
  for (const WriteId id : {1, 2, 3, 4}) {
    EXPECT_EQ(model.check_snapshot(CellValues(kCellsPerBlock, id), interval).has_value(),
              id == 2 || id == 3);
  }
}

TEST(CellDataTest, DetectsDamagedAndMisplacedBytes) {
  const Buffer data = encode_cells(kBlock, 7);
  EXPECT_EQ(decode_cells(kBlock, data.get_bytes()), CellValues(kCellsPerBlock, 7));
  EXPECT_FALSE(decode_cells({kCellsPerBlock, 2 * kCellsPerBlock}, data.get_bytes()));
  data.get_bytes().back() ^= std::byte{1};
  EXPECT_FALSE(decode_cells(kBlock, data.get_bytes()));
}

}  // namespace
}  // namespace caldera::simulation
