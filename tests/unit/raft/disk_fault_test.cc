// Faults of a metadata disk that end with its contents intact must not count as damage.
#include <gtest/gtest.h>

#include "raft/store.h"
#include "support/simulator.h"

namespace caldera::raft {
namespace {

Task<> report_replicated() { co_return; }

class RaftDiskFaultTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(open_store()); }

  Status open_store() {
    process.restart();
    auto& store = process.create<std::unique_ptr<Store>>();
    ASSIGN_OR_RETURN(
        store, process.run(Store::open(disk, process.get_runtime().random, {}, report_replicated)));
    simulator.run_for(1s);
    process.crash();
    return {};
  }

  void expect_refusal(ErrorCode code) {
    const uint64_t write_count = disk.get_counters().write_count;
    EXPECT_TRUE(has_error(open_store(), code));
    EXPECT_EQ(disk.get_counters().write_count, write_count);
  }

  Simulator simulator{1};
  Process& process = simulator.add_process("metadata");
  SimulatedDisk& disk = process.add_disk({});
};

TEST_F(RaftDiskFaultTest, ShorterDiskIsRefused) {
  SimulatedDisk::Image image = disk.save_image();
  image.size = 4 * wal::kPageSize;
  disk.restore_image(std::move(image));
  expect_refusal(ErrorCode::kInvalidArgument);
}

TEST_F(RaftDiskFaultTest, DiskWithAnUnreadableRegionIsRefused) {
  for (uint64_t offset = wal::kSuperblockAreaSize; offset < kMiB;
       offset += disk.get_sector_size()) {
    disk.make_sector_unreadable(offset);
  }
  expect_refusal(ErrorCode::kIo);
}

}  // namespace
}  // namespace caldera::raft
