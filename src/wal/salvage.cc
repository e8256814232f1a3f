#include "wal/salvage.h"

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "runtime/task_scope.h"
#include "wal/extent_io.h"

namespace caldera::wal {
namespace {

constexpr int64_t kProbeDistance = 64 * kKiB;

// An absent device with 1/64 of the disk passes this sample with a probability below 10^-6.
constexpr uint64_t kSampleCount = 2048;
constexpr uint64_t kMaxUnreadableSampleCount = 7;
constexpr uint64_t kConcurrentSampleCount = 64;

// Fails if the read error at `disk_offset` does not show that the sector itself is defective.
using FaultCheck = Task<Status> (*)(Disk& disk, uint64_t disk_offset);

Task<Status> check_device_readable(Disk& disk, uint64_t /*disk_offset*/) {
  if (!co_await disk.read(0, disk.get_sector_size())) {
    CO_RETURN_IF_ERROR(co_await disk.read(kPageSize, disk.get_sector_size()));
  }
  co_return Status();
}

Task<bool> is_sector_unreadable(Disk& disk, uint64_t disk_offset) {
  if (disk_offset >= disk.get_size()) {
    co_return false;
  }
  co_return !(co_await disk.read(disk_offset, disk.get_sector_size())).has_value();
}

// A volume manager fails all reads of a region while one of its devices is absent.
Task<Status> check_region_readable(Disk& disk, uint64_t disk_offset) {
  CO_RETURN_IF_ERROR(co_await check_device_readable(disk, disk_offset));
  for (const int64_t distance : {-kProbeDistance, kProbeDistance}) {
    if (!co_await is_sector_unreadable(disk, disk_offset + distance)) {
      continue;
    }
    if (co_await is_sector_unreadable(disk, disk_offset + 2 * distance)) {
      co_return make_error(ErrorCode::kIo, "disk has an unreadable region around offset {}",
                           disk_offset);
    }
  }
  co_return Status();
}

// Returns a sector in the `index`th of `count` equal parts of the disk. The hash keeps the samples
// from falling into step with a volume's stripes.
uint64_t get_sample_offset(const Disk& disk, uint64_t index, uint64_t count) {
  const uint64_t part_size = round_down(disk.get_size() / count, kPageSize);
  const uint64_t start = round_down(disk.get_size() / count * index, kPageSize);
  const uint64_t hash = compute_checksum(std::as_bytes(std::span(&index, 1)));
  return start + hash * disk.get_sector_size() % part_size;
}

// The absent device of a striped volume leaves readable sectors beside each unreadable one.
Task<Status> check_sample_readable(Disk& disk) {
  const uint64_t sample_count = std::min(kSampleCount, disk.get_size() / kPageSize);
  uint64_t unreadable_count = 0;
  for (uint64_t first = 0; first < sample_count; first += kConcurrentSampleCount) {
    std::vector<Task<bool>> reads;
    for (uint64_t index = first; index < std::min(first + kConcurrentSampleCount, sample_count);
         ++index) {
      reads.push_back(is_sector_unreadable(disk, get_sample_offset(disk, index, sample_count)));
    }
    unreadable_count += std::ranges::count(co_await wait_for_all(std::move(reads)), true);
    if (unreadable_count > kMaxUnreadableSampleCount) {
      co_return make_error(ErrorCode::kIo,
                           "disk has unreadable regions: over {} of {} sampled sectors fail",
                           kMaxUnreadableSampleCount, sample_count);
    }
  }
  co_return Status();
}

uint64_t get_disk_offset(const ExtentList& extents, uint64_t offset) {
  size_t index = 0;
  for (; offset >= extents[index].length; ++index) {
    offset -= extents[index].length;
  }
  return extents[index].offset + offset;
}

Task<Result<SalvagedData>> bisect_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                          uint32_t length, FaultCheck check_fault) {
  const uint32_t sector_size = disk.get_sector_size();
  CALDERA_ASSERT(offset % sector_size == 0 && length % sector_size == 0);
  if (Result<Buffer> data = co_await read_extents(disk, extents, offset, length)) {
    co_return SalvagedData{*std::move(data)};
  }
  if (length == sector_size) {
    CO_RETURN_IF_ERROR(co_await check_fault(disk, get_disk_offset(extents, offset)));
    const Result<Buffer> data = co_await read_extents(disk, extents, offset, sector_size);
    co_return data ? SalvagedData{*data} : SalvagedData{Buffer::allocate_zeroed(sector_size), true};
  }
  const uint32_t half = round_down(length / 2, sector_size);
  CO_ASSIGN_OR_RETURN(const auto first,
                      co_await bisect_extents(disk, extents, offset, half, check_fault));
  CO_ASSIGN_OR_RETURN(const auto second, co_await bisect_extents(disk, extents, offset + half,
                                                                 length - half, check_fault));
  co_return SalvagedData{flatten_chain({first.data, second.data}),
                         first.has_unreadable_sectors || second.has_unreadable_sectors};
}

}  // namespace

Task<Result<SalvagedData>> salvage_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length) {
  if (Result<Buffer> data = co_await read_extents(disk, extents, offset, length)) {
    co_return SalvagedData{*std::move(data)};
  }
  CO_RETURN_IF_ERROR(co_await check_sample_readable(disk));
  co_return co_await bisect_extents(disk, std::move(extents), offset, length,
                                    check_region_readable);
}

Task<Result<Buffer>> read_readable_sectors(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length) {
  const uint64_t start = round_down(offset, disk.get_sector_size());
  const uint64_t end = round_up(offset + length, disk.get_sector_size());
  CO_ASSIGN_OR_RETURN(const auto sectors, co_await bisect_extents(disk, extents, start, end - start,
                                                                  check_device_readable));
  co_return sectors.data.get_slice(offset - start, length);
}

// CRC32C is linear: inverting the Nth bit from the end changes it by x^(31 + N) modulo the
// polynomial, whatever the other bits are.
bool correct_bit_flip(MutableByteSpan data, uint32_t syndrome, size_t suffix_size) {
  constexpr uint32_t kReflectedPolynomial = 0x82f63b78;
  if (data.size() > kMaxCorrectableSize) {
    return false;
  }
  uint32_t remainder = 1;
  for (size_t bit_index = 8 * (data.size() + suffix_size); bit_index-- > 0;) {
    remainder = (remainder >> 1) ^ ((remainder & 1) != 0 ? kReflectedPolynomial : 0);
    if (remainder == syndrome && bit_index / 8 < data.size()) {
      data[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
      return true;
    }
  }
  return false;
}

}  // namespace caldera::wal
