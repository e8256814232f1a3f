#include "runtime/disk_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace caldera {
namespace {

class DiskBufferPoolTest : public testing::Test, public Clock {
 public:
  Instant get_time() const override { return now; }
  WallTime get_wall_time() const override { return {}; }

  void advance_time(Duration duration) {
    now += duration;
    scheduler.run_ready();
  }

  Buffer wait_for_slice(size_t size, BufferLifetime lifetime = BufferLifetime::kTransfer) {
    Buffer slice;
    const auto deadline = std::chrono::steady_clock::now() + 1min;
    while ((slice = pool->allocate_slice(size, lifetime)).empty()) {
      CALDERA_ASSERT(std::chrono::steady_clock::now() < deadline);
      advance_time(1ms);
    }
    return slice;
  }

  Instant now;
  Scheduler scheduler{*this};
  Scheduler::Activation activation{scheduler};
  std::optional<DiskBufferPool> pool{std::in_place};
};

TEST_F(DiskBufferPoolTest, BuffersAreAlignedAndDisjointBeyondTheLimitAndOutliveThePool) {
  std::vector<Buffer> buffers;
  for (size_t index = 0; index < 48; ++index) {
    const size_t size = DiskBufferPool::kMinBufferSize + index * 100'001;
    const bool can_grow = pool->get_total_size() + size <= DiskBufferPool::kMaxTotalSize;
    const Buffer& buffer =
        buffers.emplace_back(can_grow ? wait_for_slice(size) : allocate_disk_buffer(size));
    ASSERT_EQ(buffer.size(), size);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kIoAlignment, 0);
    std::ranges::fill(buffer.get_bytes(), static_cast<std::byte>(index));
  }
  EXPECT_LE(pool->get_total_size(), DiskBufferPool::kMaxTotalSize);
  pool.reset();
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(buffers[index].get_bytes(), static_cast<std::byte>(index)),
              buffers[index].size());
  }
}

TEST_F(DiskBufferPoolTest, ReusesASlabOnlyAfterItsLastSliceIsReleased) {
  Buffer slice = wait_for_slice(kHugePageSize).get_slice(0, 1);
  const std::byte* const address = slice.data();
  EXPECT_EQ(reinterpret_cast<uintptr_t>(address) % kHugePageSize, 0);
  EXPECT_NE(allocate_disk_buffer(kMiB).data(), address);
  slice = Buffer();
  EXPECT_EQ(allocate_disk_buffer(kMiB).data(), address);
}

TEST_F(DiskBufferPoolTest, RequestsReuseTheirMemoryDuringATransfer) {
  const Buffer transfer = wait_for_slice(kMiB);
  const std::byte* const address = wait_for_slice(512, BufferLifetime::kRequest).data();
  EXPECT_EQ(allocate_sector_buffer(512, BufferLifetime::kRequest).data(), address);
}

TEST_F(DiskBufferPoolTest, ReleasesIdleSlabs) {
  for (int iteration = 0; iteration < 2; ++iteration) {
    wait_for_slice(kMiB);
    EXPECT_EQ(pool->get_total_size(), kHugePageSize);
    advance_time(DiskBufferPool::kIdleSlabTimeout);
    EXPECT_EQ(pool->get_total_size(), 0);
  }
}

}  // namespace
}  // namespace caldera
