#include "wal/extent_io.h"

#include <algorithm>

#include "base/units.h"
#include "runtime/task_scope.h"

namespace caldera::wal {
namespace {

// Returns the disk ranges, with any alignment, of `length` bytes at `offset` of `extents`.
ExtentList slice_extents(const ExtentList& extents, uint64_t offset, uint64_t length) {
  ExtentList ranges;
  for (const Extent& extent : extents) {
    const uint64_t skipped = std::min(offset, extent.length);
    const uint64_t taken = std::min(length, extent.length - skipped);
    offset -= skipped;
    length -= taken;
    if (!ranges.empty() && ranges.back().get_end() == extent.offset) {
      ranges.back().length += taken;
    } else if (taken > 0) {
      ranges.push_back({extent.offset + skipped, taken});
    }
  }
  CALDERA_ASSERT(length == 0);
  return ranges;
}

}  // namespace

Task<Result<Buffer>> read_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                  uint32_t length) {
  const uint32_t sector_size = disk.get_sector_size();
  BufferChain slices;
  for (const Extent& range : slice_extents(extents, offset, length)) {
    const uint64_t start = round_down(range.offset, sector_size);
    CO_ASSIGN_OR_RETURN(const Buffer sectors,
                        co_await disk.read(start, round_up(range.get_end(), sector_size) - start));
    slices.push_back(sectors.get_slice(range.offset - start, range.length));
  }
  co_return flatten_chain(slices);
}

Task<Status> write_extents(Disk& disk, ExtentList extents, uint64_t offset, BufferChain pages,
                           Disk::Durability durability) {
  const ExtentList ranges = slice_extents(extents, offset, get_total_size(pages));
  if (ranges.size() == 1) {
    co_return co_await disk.write(ranges.front().offset, std::move(pages), durability);
  }
  std::vector<Task<Status>> writes;
  uint64_t consumed = 0;
  for (const Extent& range : ranges) {
    writes.push_back(
        disk.write(range.offset, slice_chain(pages, consumed, range.length), durability));
    consumed += range.length;
  }
  co_return co_await run_all(std::move(writes));
}

BufferChain pad_to_pages(Buffer data) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(data.data()) % kIoAlignment == 0;
  const size_t shared_size = is_aligned ? round_down(data.size(), kPageSize) : 0;
  BufferChain pages;
  if (shared_size > 0) {
    pages.push_back(data.get_slice(0, shared_size));
  }
  if (shared_size < data.size()) {
    pages.push_back(Buffer::allocate_zeroed(round_up(data.size() - shared_size, kPageSize)));
    copy_bytes(data.get_bytes().subspan(shared_size), pages.back().get_bytes());
  }
  return pages;
}

bool is_zero(ByteSpan bytes) {
  return bytes.empty() || (bytes[0] == std::byte{0} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

Result<ExtentList> parse_extents(std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto extents, parse_records<Extent>(bytes));
  return ExtentList(extents.begin(), extents.end());
}

}  // namespace caldera::wal
