// I/O on the logical byte range that a list of extents forms.
#pragma once

#include <string_view>
#include <vector>

#include "runtime/disk.h"
#include "runtime/disk_buffer_pool.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {

// Starts to read `length` bytes at `offset`, with any alignment, into the returned Buffer. That
// costs one sector-aligned request for each extent that they touch, and no copy.
Buffer start_extent_read(Disk& disk, const ExtentList& extents, uint64_t offset, uint32_t length,
                         BufferLifetime lifetime, DiskCompletion& completion);

// Starts one request for each extent that the aligned `buffers` touch, from `offset` on.
void start_extent_requests(Disk& disk, Disk::Command command, const ExtentList& extents,
                           uint64_t offset, BufferChain buffers, DiskCompletion& completion);

// The same two for coroutines.
Task<Result<Buffer>> read_extents(Disk& disk, ExtentList extents, uint64_t offset, uint32_t length);
Task<Status> write_extents(Disk& disk, ExtentList extents, uint64_t offset, BufferChain pages,
                           Disk::Durability durability);

using ReadExtentsFunction = decltype(&read_extents);

// Returns `data`, padded with zeros to whole pages. If `data` is aligned, only its last partial
// page is copied.
BufferChain pad_to_pages(Buffer data);

bool is_zero(ByteSpan bytes);

// Parses concatenated Extent records.
Result<ExtentList> parse_extents(std::string_view bytes);

}  // namespace caldera::wal
