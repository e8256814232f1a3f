#include "wal/disk_space.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/units.h"
#include "runtime/run_to_completion.h"
#include "wal/blob_parity.h"
#include "wal/extent_io.h"
#include "wal/salvage.h"
#include "wal/superblock.h"

namespace caldera::wal {
namespace {

// Extending a file blocks the other writes to it, so growth that no write awaits proceeds in small
// increments. Each is followed by a pause of kGrowthPauseFactor times its duration.
constexpr uint64_t kGrowthIncrement = 256 * kKiB;
constexpr int kGrowthPauseFactor = 4;

}  // namespace

DiskSpace::DiskSpace(Disk& disk, uint64_t growth_reserve, bool salvages)
    : disk_(disk),
      growth_reserve_(round_up(growth_reserve, kPageSize)),
      salvages_(salvages),
      allocatable_end_(round_down(disk.get_size(), kPageSize)) {
  allocator_->free({{{kSuperblockAreaSize, allocatable_end_ - kSuperblockAreaSize}}});
}

Result<SharedAllocation> DiskSpace::allocate(uint64_t size) {
  if (growth_reserve_ != 0 && size > allocator_->get_free_bytes()) {
    extend_allocator(allocatable_end_ + round_up(size, kPageSize));
  }
  std::optional<ExtentList> extents = allocator_->allocate(size);
  if (!extents) {
    return make_error(ErrorCode::kNoSpace, "disk is full: requested_bytes={} free_bytes={}", size,
                      allocator_->get_free_bytes());
  }
  if (allocator_->get_free_bytes() < growth_reserve_ && background_growth_.empty()) {
    background_growth_.spawn(restore_reserve());
  }
  return std::make_shared<ExtentAllocation>(allocator_, *std::move(extents));
}

void DiskSpace::extend_allocator(uint64_t end_offset) {
  if (end_offset > allocatable_end_) {
    allocator_->free({{{allocatable_end_, end_offset - allocatable_end_}}});
    allocatable_end_ = end_offset;
  }
}

// A failure is left to the write that needs the space.
Task<> DiskSpace::restore_reserve() {
  while (allocator_->get_free_bytes() < growth_reserve_) {
    const Instant start_time = get_time();
    if (!co_await grow_disk(allocatable_end_ + std::min(kGrowthIncrement, growth_reserve_))) {
      co_return;
    }
    co_await sleep_for(kGrowthPauseFactor * (get_time() - start_time));
  }
}

Status DiskSpace::check_former_size(uint64_t former_size) const {
  if (disk_.get_size() < former_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "disk is shorter than it was: it has {} bytes, and had at least {}; restore "
                      "its size, or run 'caldera disk erase' if its contents are not needed",
                      disk_.get_size(), former_size);
  }
  return {};
}

Status DiskSpace::check_former_size(const ExtentList& extents) const {
  for (const Extent& extent : extents) {
    RETURN_IF_ERROR(check_former_size(extent.get_end()));
  }
  return {};
}

Result<SharedAllocation> DiskSpace::claim(ExtentList extents) {
  RETURN_IF_ERROR(check_former_size(extents));
  if (!allocator_->claim(extents)) {
    return make_error(ErrorCode::kCorrupt,
                      "extents overlap or are misaligned: first_offset={} disk_size={}",
                      extents.front().offset, disk_.get_size());
  }
  return std::make_shared<ExtentAllocation>(allocator_, std::move(extents));
}

Task<Status> DiskSpace::grow_disk(uint64_t size) {
  if (disk_.get_size() < size) {
    const Semaphore::Permit lock = co_await growth_lock_.acquire();
    CO_RETURN_IF_ERROR(co_await disk_.grow(size));
  }
  extend_allocator(size);
  co_return Status();
}

Task<Result<BlobPart>> DiskSpace::write_blob_part(Buffer data) {
  return run_to_completion(writes_, store_blob_part(std::move(data)));
}

Task<Result<BlobPart>> DiskSpace::store_blob_part(Buffer data) {
  BlobPart part{.length = static_cast<uint32_t>(data.size()),
                .checksum = compute_checksum(data.get_bytes()),
                .has_parity = writes_parity_};
  BufferChain pages = pad_to_pages(std::move(data));
  if (part.has_parity) {
    pages.push_back(compute_parity_page(pages));
  }
  const uint64_t size = get_total_size(pages);
  // The reserve is left to the log.
  if (const uint64_t required_bytes = growth_reserve_ + size;
      growth_reserve_ != 0 && allocator_->get_free_bytes() < required_bytes) {
    CO_RETURN_IF_ERROR(
        co_await grow_disk(allocatable_end_ + required_bytes - allocator_->get_free_bytes()));
  }
  CO_ASSIGN_OR_RETURN(part.allocation, allocate(size));
  CO_RETURN_IF_ERROR(co_await apply_growth());
  CO_RETURN_IF_ERROR(co_await write_extents(disk_, part.allocation->get_extents(), 0,
                                            std::move(pages), Disk::Durability::kVolatile));
  co_return part;
}

Task<Result<Buffer>> DiskSpace::read_blob_part(BlobPart part) {
  const ExtentList& extents = part.allocation->get_extents();
  CO_ASSIGN_OR_RETURN(const SalvagedData pages,
                      co_await salvage_extents(disk_, extents, 0, get_total_length(extents)));
  const Buffer data = pages.data.get_slice(0, part.length);
  const uint32_t checksum = compute_checksum(data.get_bytes());
  const Buffer syndrome = part.has_parity ? compute_parity_page({pages.data}) : Buffer();
  const bool has_parity_error = !is_zero(syndrome.get_bytes());
  has_degraded_parts_ |= checksum != part.checksum || has_parity_error ||
                         pages.has_unreadable_sectors || part.has_parity != writes_parity_;
  if (checksum == part.checksum) {
    co_return data;
  }
  if ((has_parity_error && correct_page(data.get_bytes(), syndrome.get_bytes(), part.checksum)) ||
      (salvages_ && !pages.has_unreadable_sectors &&
       correct_bit_flip(data.get_bytes(), checksum ^ part.checksum))) {
    log_warning("checkpoint part is damaged, and was corrected",
                {{"offset", extents.front().offset}, {"length", part.length}});
    co_return data;
  }
  co_return make_error(ErrorCode::kCorrupt,
                       "blob part is damaged: length={} checksum={:#x} expected_checksum={:#x}",
                       part.length, checksum, part.checksum);
}

}  // namespace caldera::wal
