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

TEST_F(RowReaderTest, BoundsTheReadsAndReconstructionsOfEachNode) {
  constexpr size_t kReadCount = 1000;
  get_node(chunk.placement[0]).process.crash();
  for (FakeStorageNode& node : nodes) {
    node.delay = 8ms;
  }
  for (const uint32_t block : {0, 1}) {
    ASSERT_TRUE(run(read_row(chunk, block)));
    std::vector<Task<Status>> reads;
    std::generate_n(std::back_inserter(reads), kReadCount, [&] { return read_row(chunk, block); });
    EXPECT_GT(measure_duration([&] { EXPECT_TRUE(run(run_all(std::move(reads)))); }),
              kReadCount / RowReader::kMaxReadsPerNode * 8ms);
  }
}

TEST_F(RowReaderTest, CancelledReadsLetWaitingOnesStart) {
  std::optional<Status> result;
  auto& cancelled_reads = client.create<TaskScope>();
  client.execute([&] {
    for (size_t count = 0; count < 2 * RowReader::kMaxReadsPerNode; ++count) {
      cancelled_reads.spawn(store_result(read_row(chunk, 0), result));
    }
  });
  client.spawn(store_result(read_row(chunk, 0), result));
  client.execute([&] { cancelled_reads.cancel_all(); });
  simulator.run_for(1s);
  EXPECT_TRUE(result.value());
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
