#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/units.h"

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#define ASAN_UNPOISON_MEMORY_REGION(address, size)
#endif

// Options of jemalloc. By default it returns each freed block of 8 MiB or more to the kernel at
// once, gives each 4 KiB block a slab of its own, and keeps no socket buffer in a thread's cache.
// It also trims that cache after every 64 KiB of allocations, which is once for each message.
extern "C" {
const char* malloc_conf =
    "oversize_threshold:0,slab_sizes:4096-4096:32,tcache_max:131072,background_thread:true,"
    "max_background_threads:1,tcache_gc_incr_bytes:4194304";
}

namespace caldera {
namespace {

// From 16 KiB, jemalloc's aligned_alloc() bypasses the thread's cache, although free() puts the
// block there. malloc() returns the block of this `size` that was freed last, which is usually
// aligned.
void* allocate_pages(size_t size) {
  void* const memory = std::malloc(size);
  if (reinterpret_cast<uintptr_t>(memory) % kIoAlignment == 0) {
    return memory;
  }
  std::free(memory);
  return std::aligned_alloc(kIoAlignment, size);
}

}  // namespace

struct Buffer::Pool {
  // Immediate reuse would hide a use after free from ASan, so this many of the allocations that
  // were released last stay poisoned. ASan's own allocator would call mmap() for each message.
  static constexpr size_t kQuarantineCount = __has_feature(address_sanitizer) ? 64 : 0;
  static constexpr size_t kCapacity = 48 + kQuarantineCount;

  static Pool& get_current() {
    thread_local Pool pool;
    return pool;
  }

  ~Pool() {
    for (capacity = 0; size > 0;) {
      free_allocation(allocations[--size]);
    }
  }

  void push_allocation(Allocation* allocation) {
    ASAN_POISON_MEMORY_REGION(allocation->memory, kPooledSize);
    allocations[size++] = allocation;
  }

  Allocation* pop_allocation() {
    const auto newest = std::span(allocations).first(size--).last<kQuarantineCount + 1>();
    Allocation* const allocation = newest.front();
    std::shift_left(newest.begin(), newest.end(), 1);
    ASAN_UNPOISON_MEMORY_REGION(allocation->memory, kPooledSize);
    return allocation;
  }

  size_t size = 0;
  size_t capacity = kCapacity;
  std::array<Allocation*, kCapacity> allocations{};
};

Buffer Buffer::allocate_pooled() {
  Pool& pool = Pool::get_current();
  if (pool.size <= Pool::kQuarantineCount) {
    Buffer buffer = allocate(kPooledSize);
    buffer.owner_->is_pooled = true;
    return buffer;
  }
  Buffer buffer;
  buffer.owner_ = pool.pop_allocation();
  buffer.owner_->reference_count = 1;
  buffer.bytes_ = {static_cast<std::byte*>(buffer.owner_->memory), kPooledSize};
  return buffer;
}

Buffer Buffer::allocate(size_t size) {
  Buffer buffer;
  if (size == 0) {
    return buffer;
  }
  if (size < kIoAlignment) {  // The bytes follow the Allocation, whose `memory` is null.
    buffer.owner_ = new (operator new(sizeof(Allocation) + size)) Allocation{.reference_count = 1};
    buffer.bytes_ = {reinterpret_cast<std::byte*>(buffer.owner_ + 1), size};
    return buffer;
  }
  void* memory = allocate_pages(round_up(size, kIoAlignment));
  CALDERA_ASSERT(memory != nullptr);
  buffer.owner_ = new Allocation{.reference_count = 1, .memory = memory};
  buffer.bytes_ = {static_cast<std::byte*>(memory), size};
  return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer.bytes_, std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.bytes_);
  return buffer;
}

Buffer Buffer::map_huge_pages(size_t size) {
  const size_t mapped_size = size + kHugePageSize;  // The excess allows for alignment.
  void* const memory =
      ::mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CALDERA_ASSERT(memory != MAP_FAILED);
  const auto address = reinterpret_cast<uintptr_t>(memory);
  const size_t padding_size = round_up(address, kHugePageSize) - address;
  Buffer buffer;
  buffer.owner_ =
      new Allocation{.reference_count = 1, .memory = memory, .mapped_size = mapped_size};
  buffer.bytes_ = {static_cast<std::byte*>(memory) + padding_size, size};
  // A kernel without transparent huge pages rejects the advice, and uses base pages.
  ::madvise(buffer.data(), size, MADV_HUGEPAGE);
  return buffer;
}

void Buffer::free_allocation(Allocation* allocation) {
  if (allocation->is_block) {
    release_block(allocation);
    return;
  }
  if (allocation->is_pooled) {
    if (Pool& pool = Pool::get_current(); pool.size < pool.capacity) {
      pool.push_allocation(allocation);
      return;
    }
  }
  if (allocation->mapped_size != 0) {
    ::munmap(allocation->memory, allocation->mapped_size);
  } else if (allocation->memory != nullptr) {  // jemalloc handles a null pointer on its slow path.
    std::free(allocation->memory);
  }
  operator delete(allocation);
}

BufferChain slice_chain(const BufferChain& chain, uint64_t offset, uint64_t length) {
  BufferChain slices;
  for (const Buffer& buffer : chain) {
    const uint64_t skipped = std::min(offset, buffer.size());
    const uint64_t taken = std::min(length, buffer.size() - skipped);
    offset -= skipped;
    length -= taken;
    if (taken > 0) {
      slices.push_back(buffer.get_slice(skipped, taken));
    }
  }
  return slices;
}

Buffer flatten_chain(const BufferChain& chain) {
  if (chain.size() == 1) {
    return chain.front();
  }
  Buffer result = Buffer::allocate(get_total_size(chain));
  size_t offset = 0;
  for (const Buffer& buffer : chain) {
    copy_bytes(buffer.get_bytes(), result.get_bytes().subspan(offset));
    offset += buffer.size();
  }
  return result;
}

}  // namespace caldera
