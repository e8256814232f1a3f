#include "wal/extent_io.h"

#include <algorithm>

#include "base/units.h"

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

Buffer start_extent_read(Disk& disk, const ExtentList& extents, uint64_t offset, uint32_t length,
                         BufferLifetime lifetime, DiskCompletion& completion) {
  const uint32_t sector_size = disk.get_sector_size();
  const uint64_t start = round_down(offset, sector_size);
  const Buffer sectors =
      allocate_sector_buffer(round_up(offset + length, sector_size) - start, lifetime);
  start_extent_requests(disk, Disk::Command::kRead, extents, start, {sectors}, completion);
  return sectors.get_slice(offset - start, length);
}

void start_extent_requests(Disk& disk, Disk::Command command, const ExtentList& extents,
                           uint64_t offset, BufferChain buffers, DiskCompletion& completion) {
  const ExtentList ranges = slice_extents(extents, offset, get_total_size(buffers));
  if (ranges.size() == 1) {
    disk.start_request(command, ranges.front().offset, std::move(buffers), completion);
    return;
  }
  uint64_t consumed = 0;
  for (const Extent& range : ranges) {
    disk.start_request(command, range.offset, slice_chain(buffers, consumed, range.length),
                       completion);
    consumed += range.length;
  }
}

Task<Result<Buffer>> read_extents(Disk& disk, ExtentList extents, uint64_t offset,
                                  uint32_t length) {
  DiskAwaiter completion;
  Buffer data =
      start_extent_read(disk, extents, offset, length, BufferLifetime::kTransfer, completion);
  CO_RETURN_IF_ERROR(co_await completion);
  co_return data;
}

Task<Status> write_extents(Disk& disk, ExtentList extents, uint64_t offset, BufferChain pages,
                           Disk::Durability durability) {
  DiskAwaiter completion;
  start_extent_requests(disk, get_write_command(durability), extents, offset, std::move(pages),
                        completion);
  co_return co_await completion;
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
