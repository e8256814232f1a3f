#include "runtime/disk_buffer_pool.h"

#include <algorithm>
#include <future>

#include "runtime/wait.h"

namespace caldera {
namespace {

constexpr Duration kGrowthPollInterval = 1ms;

// The few log records of an idle node do not cost it a slab.
constexpr uint64_t kRequestMissesPerGrowth = 64;

thread_local DiskBufferPool* current_pool = nullptr;

}  // namespace

DiskBufferPool::DiskBufferPool() {
  CALDERA_ASSERT(current_pool == nullptr);
  current_pool = this;
}

DiskBufferPool::~DiskBufferPool() { current_pool = nullptr; }

Buffer DiskBufferPool::allocate_slice(size_t size, BufferLifetime lifetime) {
  Slab* const slab = find_slab(size, lifetime);
  if (slab == nullptr) {
    const size_t slab_size = round_up(size, kHugePageSize);
    const bool needs_slab = lifetime == BufferLifetime::kTransfer ||
                            ++request_miss_count_ % kRequestMissesPerGrowth == 0;
    if (needs_slab && growth_.empty() && get_total_size() + slab_size <= kMaxTotalSize) {
      growth_.spawn(add_slab(slab_size, lifetime));
    }
    return {};
  }
  Buffer slice = slab->memory.get_slice(slab->used_size, size);
  slab->used_size += round_up(size, kIoAlignment);
  slab->last_use_time = get_cached_time();
  return slice;
}

size_t DiskBufferPool::get_total_size() const {
  size_t total_size = 0;
  for (const Slab& slab : slabs_) {
    total_size += slab.memory.size();
  }
  return total_size;
}

// First fit, so that the last slabs become idle when the load falls.
DiskBufferPool::Slab* DiskBufferPool::find_slab(size_t size, BufferLifetime lifetime) {
  for (Slab& slab : slabs_) {
    if (!slab.memory.is_shared()) {
      slab.used_size = 0;
    }
    if (slab.lifetime == lifetime && size <= slab.memory.size() - slab.used_size) {
      return &slab;
    }
  }
  return nullptr;
}

// The first access to a huge page can take 10 ms in a VM, so another thread makes it.
Task<> DiskBufferPool::add_slab(size_t size, BufferLifetime lifetime) {
  Buffer memory = Buffer::map_huge_pages(size);
  std::future<void> page_faults = std::async([bytes = memory.get_bytes()] {
    for (size_t offset = 0; offset < bytes.size(); offset += kHugePageSize) {
      bytes[offset] = std::byte{0};
    }
  });
  while (page_faults.wait_for(0s) == std::future_status::timeout) {
    co_await sleep_for(kGrowthPollInterval);
  }
  slabs_.push_back(
      {.memory = std::move(memory), .last_use_time = get_time(), .lifetime = lifetime});
  if (releaser_.empty()) {
    releaser_.spawn(release_idle_slabs());
  }
}

Task<> DiskBufferPool::release_idle_slabs() {
  while (!slabs_.empty()) {
    co_await sleep_for(kIdleSlabTimeout);
    std::erase_if(slabs_, [now = get_time()](const Slab& slab) {
      return !slab.memory.is_shared() && now - slab.last_use_time >= kIdleSlabTimeout;
    });
  }
}

Buffer allocate_disk_buffer(size_t size) {
  return size < DiskBufferPool::kMinBufferSize
             ? Buffer::allocate(size)
             : allocate_sector_buffer(size, BufferLifetime::kTransfer);
}

Buffer allocate_sector_buffer(size_t size, BufferLifetime lifetime) {
  if (size > 0 && current_pool != nullptr) {
    if (Buffer slice = current_pool->allocate_slice(size, lifetime); !slice.empty()) {
      return slice;
    }
  }
  return Buffer::allocate(std::max(size, kIoAlignment)).get_slice(0, size);
}

}  // namespace caldera
