#include "wal/disk_space.h"

#include "base/checksum.h"
#include "base/units.h"
#include "wal/extent_io.h"
#include "wal/run_to_completion.h"
#include "wal/superblock.h"

namespace caldera::wal {

DiskSpace::DiskSpace(Disk& disk, uint64_t growth_step)
    : disk_(disk),
      growth_step_(round_up(growth_step, kPageSize)),
      allocatable_end_(round_down(disk.get_size(), kPageSize)) {
  allocator_->free({{{kSuperblockAreaSize, allocatable_end_ - kSuperblockAreaSize}}});
}

Result<SharedAllocation> DiskSpace::allocate(uint64_t size) {
  if (growth_step_ != 0 && size > allocator_->get_free_bytes()) {
    const Extent added{allocatable_end_, round_up(size, growth_step_)};
    allocator_->free({&added, 1});
    allocatable_end_ = added.get_end();
  }
  std::optional<ExtentList> extents = allocator_->allocate(size);
  if (!extents) {
    return make_error(ErrorCode::kNoSpace, "disk is full: requested_bytes={} free_bytes={}", size,
                      allocator_->get_free_bytes());
  }
  return std::make_shared<Allocation>(allocator_, *std::move(extents));
}

Result<SharedAllocation> DiskSpace::claim(ExtentList extents) {
  if (!allocator_->claim(extents)) {
    return make_error(ErrorCode::kCorrupt,
                      "extents overlap or lie outside the disk: first_offset={} disk_size={}",
                      extents.front().offset, disk_.get_size());
  }
  return std::make_shared<Allocation>(allocator_, std::move(extents));
}

Task<Status> DiskSpace::apply_growth() {
  const uint64_t required_size = allocatable_end_;
  if (disk_.get_size() >= required_size) {
    co_return Status();
  }
  const Semaphore::Permit lock = co_await growth_lock_.acquire();
  co_return disk_.get_size() >= required_size ? Status() : co_await disk_.grow(allocatable_end_);
}

Task<Result<BlobPart>> DiskSpace::write_blob_part(Buffer data) {
  return run_to_completion(writes_, store_blob_part(std::move(data)));
}

Task<Result<BlobPart>> DiskSpace::store_blob_part(Buffer data) {
  BlobPart part{.length = static_cast<uint32_t>(data.size()),
                .checksum = compute_checksum(data.get_bytes())};
  CO_ASSIGN_OR_RETURN(part.allocation, allocate(data.size()));
  CO_RETURN_IF_ERROR(co_await apply_growth());
  CO_RETURN_IF_ERROR(co_await write_extents(disk_, part.allocation->get_extents(), 0,
                                            pad_to_pages(std::move(data)),
                                            Disk::Durability::kVolatile));
  co_return part;
}

Task<Result<Buffer>> DiskSpace::read_blob_part(BlobPart part) const {
  CO_ASSIGN_OR_RETURN(Buffer data,
                      co_await read_extents(disk_, part.allocation->get_extents(), 0, part.length));
  if (const uint32_t checksum = compute_checksum(data.get_bytes()); checksum != part.checksum) {
    co_return make_error(ErrorCode::kCorrupt,
                         "blob part is damaged: length={} checksum={:#x} expected_checksum={:#x}",
                         part.length, checksum, part.checksum);
  }
  co_return data;
}

}  // namespace caldera::wal
