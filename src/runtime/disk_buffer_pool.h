#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/task_scope.h"

namespace caldera {

// Each lifetime has its own slabs. Those of kRequest are therefore idle between most requests,
// which then reuse the same cache lines.
enum class BufferLifetime {
  kRequest,   // One disk request that waits in no queue.
  kTransfer,  // Also a network transfer, or paced disk requests.
};

// Supplies allocate_disk_buffer() on its thread with slices of transparent huge pages. A disk
// request for such a slice needs one scatter-gather descriptor instead of one for each 4 KiB. See
// journal/large-writes.md.
//
// A slab is reused once all of its slices are released, so they should be short-lived. They may
// outlive the pool. An idle pool holds no memory.
class DiskBufferPool {
 public:
  static constexpr size_t kMinBufferSize = 16 * kKiB;
  static constexpr size_t kMaxTotalSize = 64 * kMiB;
  static constexpr Duration kIdleSlabTimeout = 5s;

  // A thread has at most one pool at a time.
  DiskBufferPool();
  DiskBufferPool(const DiskBufferPool&) = delete;
  ~DiskBufferPool();

  // Returns an empty Buffer if no slab has room. The pool then grows in the background.
  Buffer allocate_slice(size_t size, BufferLifetime lifetime = BufferLifetime::kTransfer);

  size_t get_total_size() const;

 private:
  struct Slab {
    Buffer memory;
    size_t used_size = 0;
    Instant last_use_time;
    BufferLifetime lifetime = BufferLifetime::kTransfer;  // Of its slices.
  };

  Slab* find_slab(size_t size, BufferLifetime lifetime);
  Task<> add_slab(size_t size, BufferLifetime lifetime);
  Task<> release_idle_slabs();

  std::vector<Slab> slabs_;
  uint64_t request_miss_count_ = 0;
  TaskScope releaser_;
  TaskScope growth_;
};

// As Buffer::allocate(), for bytes that a Disk may transfer. Uses the thread's pool, if it has one.
Buffer allocate_disk_buffer(size_t size);

// The same, but aligned to kIoAlignment and taken from the pool at any `size`.
Buffer allocate_sector_buffer(size_t size, BufferLifetime lifetime);

}  // namespace caldera
