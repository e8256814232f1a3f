#pragma once

#include <algorithm>
#include <optional>

#include "nbd/block_device.h"
#include "runtime/wait.h"

namespace caldera::nbd {

// The contents and the behaviour that all connections to a MemoryDevice share.
struct MemoryDisk {
  explicit MemoryDisk(uint64_t size)
      : info{.description = "memory", .size_bytes = size}, contents(size, '\0') {}

  DeviceInfo info;
  std::string contents;
  Duration latency{};
  std::optional<ErrorCode> injected_error;
  size_t started_count = 0;
};

// Asserts the preconditions of BlockDevice. A zero byte counts as unallocated.
class MemoryDevice final : public BlockDevice {
 public:
  explicit MemoryDevice(MemoryDisk& disk) : disk_(disk) {}

  const DeviceInfo& get_info() const override { return disk_.info; }

  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override {
    CO_ASSIGN_OR_RETURN(const MutableByteSpan bytes, co_await access_range(offset, length));
    co_return BufferChain{Buffer::copy_from(bytes.first(1)), Buffer::copy_from(bytes.subspan(1))};
  }

  Task<Status> write(uint64_t offset, Buffer data) override {
    CALDERA_ASSERT(!disk_.info.is_read_only);
    CO_ASSIGN_OR_RETURN(const MutableByteSpan bytes, co_await access_range(offset, data.size()));
    copy_bytes(data.get_bytes(), bytes);
    co_return Status();
  }

  Task<Status> write_zeroes(uint64_t offset, uint64_t length) override {
    CALDERA_ASSERT(!disk_.info.is_read_only);
    CO_ASSIGN_OR_RETURN(const MutableByteSpan bytes, co_await access_range(offset, length));
    std::ranges::fill(bytes, std::byte{0});
    co_return Status();
  }

  // Returns one extent for each byte, and one too many, which the server must merge and clip.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset,
                                                             uint64_t length) override {
    CO_ASSIGN_OR_RETURN(const MutableByteSpan bytes, co_await access_range(offset, length));
    std::vector<AllocationExtent> extents;
    for (const std::byte byte : bytes) {
      extents.push_back({.length = 1, .is_allocated = byte != std::byte{0}});
    }
    extents.push_back({.length = 4096, .is_allocated = true});
    co_return extents;
  }

 private:
  Task<Result<MutableByteSpan>> access_range(uint64_t offset, uint64_t length) {
    const uint64_t size = disk_.contents.size();
    CALDERA_ASSERT(length > 0 && offset <= size && length <= size - offset);
    ++disk_.started_count;
    if (disk_.latency > 0s) {
      co_await sleep_for(disk_.latency);
    }
    if (disk_.injected_error) {
      co_return make_error(*disk_.injected_error, "injected error");
    }
    co_return std::as_writable_bytes(std::span(disk_.contents)).subspan(offset, length);
  }

  MemoryDisk& disk_;
};

}  // namespace caldera::nbd
