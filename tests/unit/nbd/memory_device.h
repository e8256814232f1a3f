#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "nbd/block_device.h"
#include "runtime/task_scope.h"

namespace caldera::nbd {

// The contents and the behaviour that all connections to a MemoryDevice share.
struct MemoryDisk {
  explicit MemoryDisk(uint64_t size)
      : info{.description = "memory", .size_bytes = size}, contents(size, '\0') {}

  DeviceInfo info;
  std::string contents;
  Duration latency{};
  std::optional<ErrorCode> injected_error;
  uint64_t error_offset = 0;  // Only operations that end after it get `injected_error`.
  size_t started_count = 0;
  uint64_t accessed_bytes = 0;
};

// Asserts the preconditions of BlockDevice. A zero byte counts as unallocated.
class MemoryDevice final : public BlockDevice {
 public:
  explicit MemoryDevice(MemoryDisk& disk) : disk_(disk) {}

  const DeviceInfo& get_info() const override { return disk_.info; }

  void start_read(Operation operation) override { tasks_.spawn(run_read(std::move(operation))); }

  void start_write(Operation operation, Buffer data) override {
    CALDERA_ASSERT(!disk_.info.is_read_only && data.size() <= kMaxOperationSize);
    CALDERA_ASSERT(data.empty() || data.size() == operation.get_length());
    tasks_.spawn(run_write(std::move(operation), std::move(data)));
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
  Task<> run_read(Operation operation) {
    CALDERA_ASSERT(operation.get_length() <= kMaxOperationSize);
    if (const auto bytes = co_await access_range(operation.get_offset(), operation.get_length())) {
      std::array buffers{Buffer::copy_from(bytes->first(1)), Buffer::copy_from(bytes->subspan(1))};
      operation.complete_read(buffers);
    } else {
      operation.fail(bytes.error());
    }
  }

  Task<> run_write(Operation operation, Buffer data) {
    if (const auto bytes = co_await access_range(operation.get_offset(), operation.get_length())) {
      std::ranges::fill(*bytes, std::byte{0});
      copy_bytes(data.get_bytes(), *bytes);
      operation.complete();
    } else {
      operation.fail(bytes.error());
    }
  }

  Task<Result<MutableByteSpan>> access_range(uint64_t offset, uint64_t length) {
    const uint64_t size = disk_.contents.size();
    CALDERA_ASSERT(length > 0 && offset <= size && length <= size - offset);
    ++disk_.started_count;
    disk_.accessed_bytes += length;
    if (disk_.latency > 0s) {
      co_await sleep_for(disk_.latency);
    }
    if (disk_.injected_error && offset + length > disk_.error_offset) {
      co_return make_error(*disk_.injected_error, "injected error");
    }
    co_return std::as_writable_bytes(std::span(disk_.contents)).subspan(offset, length);
  }

  MemoryDisk& disk_;
  TaskScope tasks_;
};

}  // namespace caldera::nbd
