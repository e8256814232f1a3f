#include "wal/blank_disk.h"

#include <algorithm>

#include "base/units.h"
#include "runtime/task_scope.h"
#include "wal/extent_io.h"
#include "wal/superblock.h"

namespace caldera::wal {
namespace {

// File systems, partition tables, RAID and volume managers have a signature this close to an end.
constexpr uint64_t kSignatureAreaSize = 4 * kMiB;

// The prefix extends beyond the first zones, which a short log leaves mostly zero.
constexpr uint64_t kMaxPrefixSize = 32 * kMiB;
constexpr uint64_t kDiskBytesPerPrefixByte = 32;

// Space is first used in ascending order, and never zeroed. So samples at geometrically growing
// offsets find whatever a log has left after a zeroed prefix of any size.
constexpr uint64_t kSampleSize = 16 * kKiB;
constexpr uint64_t kOffsetPerSampleGap = 32;

constexpr uint64_t kMaxTransferSize = kMiB;
constexpr size_t kMaxConcurrentTransfers = 16;

// Returns the ranges after the superblocks that are zero on a blank disk, in ascending order.
std::vector<Extent> list_checked_ranges(uint64_t disk_size) {
  const uint64_t prefix_end =
      std::clamp(disk_size / kDiskBytesPerPrefixByte, kSignatureAreaSize, kMaxPrefixSize);
  const uint64_t end = round_down(disk_size, kPageSize);
  const uint64_t suffix_start = subtract_saturating(end, kSignatureAreaSize);
  std::vector<Extent> ranges;
  for (uint64_t offset = kSuperblockAreaSize; offset < end;) {
    const bool is_sample = offset >= prefix_end && offset < suffix_start;
    ranges.push_back({offset, std::min(is_sample ? kSampleSize : kMaxTransferSize, end - offset)});
    const uint64_t gap = is_sample ? round_down(offset / kOffsetPerSampleGap, kPageSize) : 0;
    offset = std::max(ranges.back().get_end(), std::min(offset + gap, suffix_start));
  }
  return ranges;
}

Task<Status> process_checked_ranges(Disk& disk, Task<Status> (*process_range)(Disk&, Extent)) {
  std::vector<Task<Status>> transfers;
  for (const Extent& range : list_checked_ranges(disk.get_size())) {
    transfers.push_back(process_range(disk, range));
    if (transfers.size() == kMaxConcurrentTransfers) {
      CO_RETURN_IF_ERROR(co_await run_all(std::exchange(transfers, {})));
    }
  }
  co_return co_await run_all(std::move(transfers));
}

std::unexpected<Error> make_not_blank_error(const std::string& reason) {
  return std::unexpected(Error{ErrorCode::kInvalidArgument, "disk has no superblock, but " + reason,
                               std::string(kNotBlankDetail)});
}

Task<Status> check_range_is_blank(Disk& disk, Extent range) {
  const Result<Buffer> data = co_await disk.read(range.offset, range.length);
  if (!data) {
    co_return make_not_blank_error("is not known to be blank: " + data.error().message);
  }
  const ByteSpan bytes = data->get_bytes();
  if (is_zero(bytes) || (range.offset == kPageSize && is_torn_first_superblock(bytes))) {
    co_return Status();
  }
  co_return make_not_blank_error(
      fmt::format("holds other data at offset {}",
                  range.offset + to_string_view(bytes).find_first_not_of('\0')));
}

Task<Status> zero_range(Disk& disk, Extent range) {
  return disk.write(range.offset, {Buffer::allocate_zeroed(range.length)},
                    Disk::Durability::kVolatile);
}

}  // namespace

Task<Status> check_disk_is_blank(Disk& disk) {
  if (disk.get_size() == 0) {
    co_return Status();
  }
  if (disk.get_size() < kSuperblockAreaSize) {
    co_return make_not_blank_error(fmt::format("holds {} bytes", disk.get_size()));
  }
  CO_RETURN_IF_ERROR(co_await check_range_is_blank(disk, {0, kPageSize}));
  CO_RETURN_IF_ERROR(co_await check_range_is_blank(disk, {kPageSize, kPageSize}));
  co_return co_await process_checked_ranges(disk, check_range_is_blank);
}

Task<Status> erase_disk(Disk& disk) {
  if (disk.get_size() < kSuperblockAreaSize) {
    CO_RETURN_IF_ERROR(co_await disk.grow(kSuperblockAreaSize));
  }
  CO_RETURN_IF_ERROR(co_await zero_range(disk, {0, kSuperblockAreaSize}));
  CO_RETURN_IF_ERROR(co_await disk.sync());
  CO_RETURN_IF_ERROR(co_await process_checked_ranges(disk, zero_range));
  co_return co_await disk.sync();
}

}  // namespace caldera::wal
