#include "wal/blank_disk.h"

#include <gtest/gtest.h>

#include "support/simulator.h"
#include "wal/log.h"

namespace caldera::wal {
namespace {

class BlankDiskTest : public testing::Test {
 protected:
  Status check_disk(Disk& disk) { return process.run(check_disk_is_blank(disk)); }

  Task<Status> open_log(Disk& disk) {
    CO_RETURN_IF_ERROR(
        co_await Log::open(disk, process.get_runtime().random, {.zone_size = kMinZoneSize}));
    co_return Status();
  }

  Simulator simulator{1};
  Process& process = simulator.add_process("node");
};

TEST_F(BlankDiskTest, FindsDataAfterAZeroedPrefixOfAnySizeUntilItIsErased) {
  SimulatedDisk& disk = process.add_disk({.size = 4 * kGiB});
  for (const uint64_t prefix_size : {8 * kKiB, 128 * kKiB, 4 * kMiB, 33 * kMiB, 500 * kMiB}) {
    SCOPED_TRACE(prefix_size);
    disk.write_directly(prefix_size, to_bytes(std::string(prefix_size / 16, 'x')));
    EXPECT_TRUE(has_error(process.run(open_log(disk)), ErrorCode::kInvalidArgument));
    ASSERT_TRUE(process.run(erase_disk(disk)));
    disk.lose_power();
    EXPECT_TRUE(check_disk(disk));
  }
}

TEST_F(BlankDiskTest, UnreadableSectorIsNotBlank) {
  SimulatedDisk& disk = process.add_disk({.size = kMiB});
  for (const uint64_t offset : {uint64_t{0}, kPageSize, 100 * kKiB}) {
    disk.erase();
    disk.make_sector_unreadable(offset);
    EXPECT_FALSE(process.run(open_log(disk)));
  }
  EXPECT_EQ(disk.get_counters().write_count, 0);
  ASSERT_TRUE(process.run(erase_disk(disk)));
  EXPECT_TRUE(process.run(open_log(disk)));
}

TEST_F(BlankDiskTest, InterruptedFormatIsRepeated) {
  SimulatedDisk& disk = process.add_disk({.size = kMiB});
  ASSERT_TRUE(process.run(open_log(disk)));
  const Buffer superblock = disk.read_directly(kPageSize, kPageSize);
  for (size_t written_size = 0; written_size < 100; ++written_size) {
    disk.erase();
    disk.write_directly(kPageSize, superblock.get_bytes().first(written_size));
    EXPECT_TRUE(process.run(open_log(disk))) << written_size;
  }
}

}  // namespace
}  // namespace caldera::wal
