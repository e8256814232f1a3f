#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <utility>

#include "base/bytes.h"

namespace caldera {

// The memory alignment that direct I/O requires.
inline constexpr size_t kIoAlignment = 4096;

inline constexpr size_t kHugePageSize = 512 * kIoAlignment;

// A slice of reference-counted memory. Copies and slices share the bytes, and keep the whole
// allocation alive. All Buffers of one allocation must stay on one thread.
class Buffer {
 public:
  static constexpr size_t kPooledSize = 32 * kIoAlignment;

  Buffer() = default;
  Buffer(const Buffer& other) : owner_(other.owner_), bytes_(other.bytes_) {
    if (owner_ != nullptr) {
      ++owner_->reference_count;
    }
  }
  Buffer(Buffer&& other) noexcept
      : owner_(std::exchange(other.owner_, nullptr)), bytes_(std::exchange(other.bytes_, {})) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(owner_, other.owner_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Buffer() {
    if (owner_ != nullptr && --owner_->reference_count == 0) {
      free_allocation(owner_);
    }
  }

  // Returns `size` uninitialized bytes, aligned to kIoAlignment if `size` is at least that.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  // Returns kPooledSize uninitialized bytes. They are the ones that this thread released last, if
  // any, and so probably in its CPU cache.
  static Buffer allocate_pooled();

  // Returns a new memory mapping that requests transparent huge pages. `size` is a multiple of
  // kHugePageSize.
  static Buffer map_huge_pages(size_t size);

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  MutableByteSpan get_bytes() const { return bytes_; }

  // Whether another Buffer references the same allocation.
  bool is_shared() const { return owner_ != nullptr && owner_->reference_count > 1; }

  Buffer get_slice(size_t offset, size_t length) const {
    CALDERA_ASSERT(offset <= size() && length <= size() - offset);
    Buffer slice = *this;
    slice.bytes_ = bytes_.subspan(offset, length);
    return slice;
  }

 private:
  struct alignas(16) Allocation {
    size_t reference_count;
    void* memory;
    size_t mapped_size = 0;  // If not 0, `memory` is a result of mmap().
    bool is_pooled = false;
    bool is_block = false;  // See block_pool.h.
  };

  struct Pool;
  friend class BlockPool;

  static void free_allocation(Allocation* allocation);
  static void release_block(Allocation* allocation);

  Allocation* owner_ = nullptr;
  MutableByteSpan bytes_;
};

// A byte sequence for gathered output.
using BufferChain = boost::container::small_vector<Buffer, 2>;

inline std::span<const Buffer> to_span(const BufferChain& chain) {
  return {chain.data(), chain.size()};
}

inline size_t get_total_size(std::span<const Buffer> buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) {
    size += buffer.size();
  }
  return size;
}

inline size_t get_total_size(const BufferChain& chain) { return get_total_size(to_span(chain)); }

// Returns `length` bytes at `offset` of `chain`, without a copy.
BufferChain slice_chain(const BufferChain& chain, uint64_t offset, uint64_t length);

// Returns the bytes of `chain` as one Buffer. Copies unless `chain` has a single element.
Buffer flatten_chain(const BufferChain& chain);

}  // namespace caldera
