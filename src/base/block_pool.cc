#include "base/block_pool.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <vector>

#include "base/detached_thread.h"
#include "base/prefetch.h"

namespace caldera {

// The free blocks of the process. Each thread has a cache, and exchanges half of it at a time.
class BlockPool {
 public:
  using Allocation = Buffer::Allocation;

  static Buffer allocate_block() {
    if (cache_size_ == 0 && !get_instance().refill_cache()) {
      return Buffer::allocate(kIoAlignment);
    }
    Buffer block;
    block.owner_ = cache_[--cache_size_];
    block.owner_->reference_count = 1;
    block.bytes_ = {static_cast<std::byte*>(block.owner_->memory), kIoAlignment};
    // A free block was last used long ago, and callers allocate many in a row.
    if (cache_size_ >= 2) {
      __builtin_prefetch(cache_[cache_size_ - 2]);
      prefetch_bytes({static_cast<std::byte*>(cache_[cache_size_ - 1]->memory), kIoAlignment});
    }
    return block;
  }

  static void release_block(Allocation* block) {
    if (cache_size_ == cache_.size()) {
      get_instance().flush_cache();
    }
    cache_[cache_size_++] = block;
  }

 private:
  static constexpr size_t kTransferCount = 256;
  static constexpr size_t kSlabSize = 4 * kHugePageSize;
  // The Allocations of a slab follow its blocks.
  static constexpr size_t kSlabBlockCount = kSlabSize / (kIoAlignment + sizeof(Allocation));
#if __has_feature(address_sanitizer)  // Reuse would hide a use after free.
  static constexpr size_t kMinRefillCount = SIZE_MAX;
#else  // A nearly idle process gets no slab.
  static constexpr size_t kMinRefillCount = 4 * kSlabBlockCount;
#endif

  // It is never destroyed, because blocks and the thread of add_slab() may outlive main().
  static BlockPool& get_instance() {
    static auto* const pool = new BlockPool;
    return *pool;
  }

  bool refill_cache() {
    const std::scoped_lock lock(mutex_);
    // The first access to a huge page can take 10 ms in a VM, so another thread makes it.
    if (++refill_count_ >= kMinRefillCount && free_blocks_.size() < kSlabBlockCount / 2 &&
        !is_growing_) {
      is_growing_ = start_detached_thread([this] { add_slab(); }).has_value();
    }
    for (; cache_size_ < kTransferCount && !free_blocks_.empty(); free_blocks_.pop_back()) {
      cache_[cache_size_++] = free_blocks_.back();
    }
    return cache_size_ > 0;
  }

  void flush_cache() {
    const std::scoped_lock lock(mutex_);
    free_blocks_.insert(free_blocks_.end(), cache_.end() - kTransferCount, cache_.end());
    cache_size_ -= kTransferCount;
  }

  void add_slab() {
    Buffer slab = Buffer::map_huge_pages(kSlabSize);
    for (size_t offset = 0; offset < kSlabSize; offset += kHugePageSize) {
      slab.data()[offset] = std::byte{0};
    }
    auto* const blocks =
        reinterpret_cast<Allocation*>(slab.data() + kSlabBlockCount * kIoAlignment);
    const std::scoped_lock lock(mutex_);
    for (size_t index = 0; index < kSlabBlockCount; ++index) {
      free_blocks_.push_back(new (blocks + index) Allocation{
          .memory = slab.data() + index * kIoAlignment, .is_block = true});
    }
    slabs_.push_back(std::move(slab));
    is_growing_ = false;
  }

  static inline thread_local constinit std::array<Allocation*, 2 * kTransferCount> cache_{};
  static inline thread_local constinit size_t cache_size_ = 0;

  std::mutex mutex_;
  std::vector<Buffer> slabs_;
  std::vector<Allocation*> free_blocks_;
  size_t refill_count_ = 0;
  bool is_growing_ = false;
};

Buffer allocate_block() { return BlockPool::allocate_block(); }

void Buffer::release_block(Allocation* allocation) { BlockPool::release_block(allocation); }

}  // namespace caldera
