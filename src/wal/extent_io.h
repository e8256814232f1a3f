// I/O on the logical byte range that a list of extents forms.
#pragma once

#include <string_view>
#include <vector>

#include "runtime/disk.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {

// Reads `length` bytes at `offset`, with any alignment. A range within one extent costs one
// sector-aligned read and no copy.
Task<Result<Buffer>> read_extents(Disk& disk, ExtentList extents, uint64_t offset, uint32_t length);

using ReadExtentsFunction = decltype(&read_extents);

// Writes the page-aligned `pages` at `offset`, in one write for each extent that they touch.
Task<Status> write_extents(Disk& disk, ExtentList extents, uint64_t offset, BufferChain pages,
                           Disk::Durability durability);

// Returns `data`, padded with zeros to whole pages. If `data` is aligned, only its last partial
// page is copied.
BufferChain pad_to_pages(Buffer data);

bool is_zero(ByteSpan bytes);

// Parses concatenated Extent records.
Result<ExtentList> parse_extents(std::string_view bytes);

}  // namespace caldera::wal
