#pragma once

#include <memory>
#include <vector>

#include "runtime/disk.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {

// Immutable, checksummed bytes in extents. Copies share the extents, which are freed with the last
// copy. A part survives a restart only if the committed Checkpoint lists it.
struct BlobPart {
  SharedAllocation allocation;
  uint32_t length = 0;
  uint32_t checksum = 0;
  bool has_parity = false;
};

// A large value, written and read one part (of about 1 MiB) at a time.
using Blob = std::vector<BlobPart>;

// The allocatable part of a Disk: everything after the superblocks.
class DiskSpace {
 public:
  // If `growth_reserve` is not 0, the disk grows in the background until that many bytes are free.
  // For `salvages`, see LogOptions.
  DiskSpace(Disk& disk, uint64_t growth_reserve, bool salvages = false);

  Disk& get_disk() const { return disk_; }
  ExtentAllocator& get_allocator() const { return *allocator_; }

  // Fails with kNoSpace, unless the disk may grow. Await apply_growth() before writing.
  Result<SharedAllocation> allocate(uint64_t size);

  // Fails with kInvalidArgument if the disk has fewer than `former_size` bytes. That is no damage:
  // the other bytes may be intact, so no owner may recover without them.
  Status check_former_size(uint64_t former_size) const;
  // The same for the size that the extents of a recovered structure imply.
  Status check_former_size(const ExtentList& extents) const;

  // Takes ownership of the extents that a recovered structure names. Fails as check_former_size(),
  // or with kCorrupt unless they are free.
  Result<SharedAllocation> claim(ExtentList extents);

  // Grows the disk until it holds every allocation. Waits only if the reserve was exhausted.
  Task<Status> apply_growth() { return grow_disk(allocatable_end_); }
  bool is_growth_pending() const { return disk_.get_size() < allocatable_end_; }

  // Stores `data`, which is durable once a Checkpoint that lists the part is committed. Does not
  // copy page-aligned data. Safe to cancel: the extents are not reused while the write is in
  // flight.
  Task<Result<BlobPart>> write_blob_part(Buffer data);

  // Corrects one damaged or unreadable page of a part with parity. Fails with kCorrupt if the
  // damage cannot be corrected, or with kIo if the device has failed.
  Task<Result<Buffer>> read_blob_part(BlobPart part);

  // Whether a part of the current checkpoint turned out to be damaged or to lack its parity.
  bool has_degraded_parts() const { return has_degraded_parts_; }

  // Called when a checkpoint becomes the current one. Later parts have parity if `writes_parity`.
  void start_checkpoint_generation(bool writes_parity) {
    writes_parity_ = writes_parity;
    has_degraded_parts_ = false;
  }

 private:
  void extend_allocator(uint64_t end_offset);
  Task<> restore_reserve();
  Task<Status> grow_disk(uint64_t size);
  Task<Result<BlobPart>> store_blob_part(Buffer data);

  Disk& disk_;
  uint64_t growth_reserve_;
  bool salvages_;
  bool writes_parity_ = false;
  bool has_degraded_parts_ = false;
  uint64_t allocatable_end_;  // Above the disk's size while growth is pending.
  std::shared_ptr<ExtentAllocator> allocator_ = std::make_shared<ExtentAllocator>();
  Semaphore growth_lock_{1};
  TaskScope background_growth_;
  TaskScope writes_;
};

}  // namespace caldera::wal
