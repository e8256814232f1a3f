#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/units.h"
#include "runtime/uring/event_loop.h"

namespace caldera {
namespace {

using enum Disk::Durability;

constexpr uint64_t kDiskSize = 16 * kMiB;

Buffer make_block(size_t index) {
  return Buffer::copy_from(to_bytes(std::string(kIoAlignment, static_cast<char>(index + 1))));
}

class DirectDiskTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  std::string read_text(Disk& disk, uint64_t offset, uint32_t length) {
    return std::string(to_string_view(loop->run(disk.read(offset, length)).value().get_bytes()));
  }

  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::filesystem::path path = fmt::format("{}caldera-{}.disk", testing::TempDir(), getpid());
};

TEST_F(DirectDiskTest, CreatesAllocatedFileAndReplacesPartialOne) {
  EXPECT_TRUE(has_error(loop->open_disk(path), ErrorCode::kNotFound));
  std::ofstream(path.string() + ".partial") << std::string(8192, 'x');
  const auto disk = loop->open_disk(path, kDiskSize).value();
  EXPECT_EQ(disk->get_size(), kDiskSize);
  EXPECT_FALSE(std::filesystem::exists(path.string() + ".partial"));
  EXPECT_EQ(read_text(*disk, 0, 8192), std::string(8192, '\0'));
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * 512, kDiskSize);
}

TEST_F(DirectDiskTest, LeavesNoFileIfSpaceIsInsufficient) {
  EXPECT_TRUE(has_error(loop->open_disk(path, 1024 * 1024 * kTiB), ErrorCode::kNoSpace));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(DirectDiskTest, LocksFile) {
  const auto disk = loop->open_disk(path, kDiskSize).value();
  EXPECT_TRUE(has_error(loop->open_disk(path), ErrorCode::kConflict));
}

TEST_F(DirectDiskTest, WritesMoreBuffersThanOneSystemCallAccepts) {
  auto disk = loop->open_disk(path, kDiskSize).value();
  BufferChain blocks;
  for (size_t index = 0; index < 2500; ++index) {
    blocks.push_back(make_block(index));
  }
  ASSERT_TRUE(loop->run(disk->write(kIoAlignment, blocks, kDurable)));
  disk = nullptr;
  disk = loop->open_disk(path, 2 * kDiskSize).value();
  EXPECT_EQ(disk->get_size(), kDiskSize);
  const Buffer expected = flatten_chain(blocks);
  EXPECT_TRUE(read_text(*disk, kIoAlignment, expected.size()) ==
              to_string_view(expected.get_bytes()));
  const uint32_t sector_size = disk->get_sector_size();
  EXPECT_EQ(read_text(*disk, kIoAlignment, sector_size), std::string(sector_size, '\1'));
}

TEST_F(DirectDiskTest, GrowsWithZerosAndKeepsData) {
  const auto disk = loop->open_disk(path, kDiskSize).value();
  ASSERT_TRUE(loop->run(disk->write(kDiskSize - kIoAlignment, {make_block(0)}, kVolatile)));
  ASSERT_TRUE(loop->run(disk->sync()));
  EXPECT_TRUE(has_error(loop->run(disk->write(kDiskSize, {make_block(0)}, kVolatile)),
                        ErrorCode::kInvalidArgument));
  ASSERT_TRUE(loop->run(disk->grow(kDiskSize + kMiB)));
  EXPECT_EQ(read_text(*disk, kDiskSize - kIoAlignment, 2 * kIoAlignment),
            std::string(kIoAlignment, '\1') + std::string(kIoAlignment, '\0'));
}

TEST_F(DirectDiskTest, CancelledWriteCompletesAndHoldsLock) {
  auto disk = loop->open_disk(path, kDiskSize).value();
  TaskScope scope;
  std::optional<Status> status;
  scope.spawn(store_result(disk->write(0, {make_block(6)}, kDurable), status));
  scope.cancel_all();
  disk = nullptr;
  Result<std::unique_ptr<Disk>> reopened = loop->open_disk(path);
  EXPECT_TRUE(has_error(reopened, ErrorCode::kConflict));
  while (has_error(reopened, ErrorCode::kConflict)) {
    loop->run(scope.join());
    reopened = loop->open_disk(path);
  }
  EXPECT_EQ(read_text(**reopened, 0, kIoAlignment), std::string(kIoAlignment, '\7'));
}

TEST_F(DirectDiskTest, WriteFailureIsSticky) {
  const auto disk = loop->open_disk(path, kDiskSize).value();
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit lowered{kMiB, original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &lowered);
  // The first block is a short transfer, and the second one fails.
  const Status status =
      loop->run(disk->write(kMiB - kIoAlignment, {make_block(0), make_block(1)}, kDurable));
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_TRUE(has_error(status, ErrorCode::kIo));
  EXPECT_FALSE(loop->run(disk->write(0, {make_block(0)}, kDurable)));
  EXPECT_FALSE(loop->run(disk->sync()));
  EXPECT_TRUE(loop->run(disk->read(0, kIoAlignment)));
}

}  // namespace
}  // namespace caldera
