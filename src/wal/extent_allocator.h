#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "base/buffer.h"

namespace caldera::wal {

// The unit of allocation and of writes.
inline constexpr uint64_t kPageSize = kIoAlignment;

// A byte range of a Disk. Both fields are multiples of kPageSize.
struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t get_end() const { return offset + length; }
  friend bool operator==(const Extent&, const Extent&) = default;
};

// Extents whose concatenation is one logical byte range.
using ExtentList = absl::InlinedVector<Extent, 1>;

uint64_t get_total_length(std::span<const Extent> extents);

// Tracks free space in memory. Its owner rebuilds it with claim() after a restart.
class ExtentAllocator {
 public:
  // Returns `size` bytes, rounded up to pages, or nullopt if fewer are free. Takes the smallest
  // free extent that fits, or else the largest ones, so fragmentation never fails an allocation.
  std::optional<ExtentList> allocate(uint64_t size);

  // Marks `extents` as allocated. Returns false, and changes nothing, unless all of them are
  // page-aligned and free.
  bool claim(std::span<const Extent> extents);

  // Adds `extents`, which must not be free, to the free space.
  void free(std::span<const Extent> extents);

  uint64_t get_free_bytes() const { return free_bytes_; }

 private:
  bool claim_extent(Extent extent);
  void insert_free_extent(Extent extent);
  void erase_free_extent(Extent extent);

  absl::btree_map<uint64_t, uint64_t> length_by_offset_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> lengths_and_offsets_;
  uint64_t free_bytes_ = 0;
};

// Owns allocated extents, and frees them on destruction.
class ExtentAllocation {
 public:
  ExtentAllocation(std::shared_ptr<ExtentAllocator> allocator, ExtentList extents)
      : allocator_(std::move(allocator)), extents_(std::move(extents)) {}
  ExtentAllocation(const ExtentAllocation&) = delete;
  ExtentAllocation& operator=(const ExtentAllocation&) = delete;
  ~ExtentAllocation() { allocator_->free(extents_); }

  const ExtentList& get_extents() const { return extents_; }

  // Gives up the extents, which stay allocated.
  ExtentList release_extents() { return std::exchange(extents_, {}); }

 private:
  std::shared_ptr<ExtentAllocator> allocator_;
  ExtentList extents_;
};

using SharedAllocation = std::shared_ptr<ExtentAllocation>;

}  // namespace caldera::wal
