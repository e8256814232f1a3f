#include "wal/salvage.h"

#include "wal/extent_io.h"

namespace caldera::wal {
namespace {

Task<Result<SalvagedData>> retry_sector(Disk& disk, ExtentList extents, uint64_t offset) {
  const uint32_t sector_size = disk.get_sector_size();
  if (!co_await disk.read(0, sector_size)) {
    CO_RETURN_IF_ERROR(co_await disk.read(kPageSize, sector_size));
  }
  const Result<Buffer> data = co_await read_extents(disk, extents, offset, sector_size);
  co_return data ? SalvagedData{*data} : SalvagedData{Buffer::allocate_zeroed(sector_size), true};
}

}  // namespace

Task<Result<SalvagedData>> salvage_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length) {
  const uint32_t sector_size = disk.get_sector_size();
  CALDERA_ASSERT(offset % sector_size == 0 && length % sector_size == 0);
  if (Result<Buffer> data = co_await read_extents(disk, extents, offset, length)) {
    co_return SalvagedData{*std::move(data)};
  }
  if (length == sector_size) {
    co_return co_await retry_sector(disk, extents, offset);
  }
  const uint32_t half = round_down(length / 2, sector_size);
  CO_ASSIGN_OR_RETURN(const auto first, co_await salvage_extents(disk, extents, offset, half));
  CO_ASSIGN_OR_RETURN(const auto second,
                      co_await salvage_extents(disk, extents, offset + half, length - half));
  co_return SalvagedData{flatten_chain({first.data, second.data}),
                         first.has_unreadable_sectors || second.has_unreadable_sectors};
}

Task<Result<Buffer>> read_readable_sectors(Disk& disk, ExtentList extents, uint64_t offset,
                                           uint32_t length) {
  const uint64_t start = round_down(offset, disk.get_sector_size());
  const uint64_t end = round_up(offset + length, disk.get_sector_size());
  CO_ASSIGN_OR_RETURN(const auto sectors,
                      co_await salvage_extents(disk, extents, start, end - start));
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
