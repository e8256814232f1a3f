#include "unit/chunk/object_io_fixture.h"

namespace caldera {
namespace {

class RowReaderTest : public testing::Test, public ObjectIoFixture {
 protected:
  RowReaderTest() : ObjectIoFixture(kDataFragmentCount - 1) {}

  Chunk chunk = write_chunk().value().chunk;
};

TEST_F(RowReaderTest, HealthyReadIsOneRequest) {
  EXPECT_TRUE(run(read_row(chunk, 3)));
  simulator.run_for(1s);
  EXPECT_EQ(get_read_count(), 1);
}

TEST_F(RowReaderTest, ReconstructsAroundACrashAnAbsenceAndACorruption) {
  get_node(chunk.placement[0]).process.crash();
  get_node(chunk.placement[1]).fragments.clear();
  get_fragment(chunk, 2)[100] ^= 1;
  for (uint32_t block = 0; block < chunk.block_count; ++block) {
    EXPECT_TRUE(run(read_row(chunk, block)));
  }
}

TEST_F(RowReaderTest, ReportsALostBlock) {
  for (uint32_t index = 0; index <= kParityFragmentCount; ++index) {
    get_fragment(chunk, index)[100] ^= 1;
  }
  EXPECT_TRUE(has_error(run(read_row(chunk, 0)), ErrorCode::kDataLost));
}

TEST_F(RowReaderTest, RejectsBlocksOutsideTheChunk) {
  for (const uint32_t block : {chunk.block_count, kDataFragmentCount, 1U << 31, UINT32_MAX}) {
    EXPECT_TRUE(has_error(run(read_row(chunk, block)), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace caldera
