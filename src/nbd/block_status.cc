#include "nbd/block_status.h"

#include <algorithm>

#include "nbd/request_table.h"

namespace caldera::nbd {
namespace {

// A request for one extent queries lengths of this geometric series, until the extent ends.
constexpr uint64_t kFirstQueryLength = 32 * kKiB;
constexpr uint64_t kQueryLengthFactor = 4;

template <typename Extent>
using ExtentQuery = Task<Result<std::vector<Extent>>> (BlockDevice::*)(uint64_t, uint64_t);

uint32_t get_extent_flags(const AllocationExtent& extent) {
  return extent.is_allocated ? 0 : kExtentHole | kExtentZero;
}

uint32_t get_extent_flags(const DirtyExtent& extent) { return extent.is_dirty ? kExtentDirty : 0; }

// Returns merged extents that are clipped to the range of `request`.
template <typename Extent>
Task<Result<std::vector<ExtentDescriptor>>> query_extents(BlockDevice& device,
                                                          ExtentQuery<Extent> query,
                                                          const Request& request) {
  const size_t max_count = (request.flags & kCommandRequestOne) != 0 ? 1 : kMaxExtentCount;
  const uint64_t end = request.offset + request.length;
  std::vector<ExtentDescriptor> descriptors;
  uint64_t offset = request.offset;
  for (uint64_t query_length = max_count == 1 ? kFirstQueryLength : request.length;;
       query_length *= kQueryLengthFactor) {
    const uint64_t query_end = std::min(end, offset + query_length);
    CO_ASSIGN_OR_RETURN(const auto extents, co_await (device.*query)(offset, query_end - offset));
    for (const Extent& extent : extents) {
      const uint32_t length = std::min(extent.length, query_end - offset);
      const uint32_t flags = get_extent_flags(extent);
      if (!descriptors.empty() && descriptors.back().flags == flags) {
        descriptors.back().length += length;
      } else if (length > 0 && descriptors.size() == max_count) {
        co_return descriptors;
      } else if (length > 0) {
        descriptors.push_back({.length = length, .flags = flags});
      }
      offset += length;
    }
    // A short result shows that the device has reached its limit of work for one request.
    if (offset < query_end || offset == end) {
      CALDERA_ASSERT(!descriptors.empty());
      co_return descriptors;
    }
  }
}

void append_chunk(std::string& reply, const Request& request, BigUint32 context_id,
                  const std::vector<ExtentDescriptor>& descriptors, bool is_last_chunk) {
  const std::string payload = caldera::encode_records(descriptors);
  append_record(reply, ChunkHeader{.flags = is_last_chunk ? kChunkDone : 0,
                                   .type = std::to_underlying(ChunkType::kBlockStatus),
                                   .cookie = request.cookie,
                                   .length = sizeof(context_id) + payload.size()});
  append_record(reply, context_id);
  reply += payload;
}

}  // namespace

Task<Result<Buffer>> build_block_status_reply(BlockDevice& device, Extensions extensions,
                                              const Request& request) {
  std::string reply;
  if (extensions.has_allocation_context) {
    CO_ASSIGN_OR_RETURN(const auto descriptors,
                        co_await query_extents(device, &BlockDevice::get_allocation, request));
    append_chunk(reply, request, kAllocationContextId, descriptors,
                 !extensions.has_dirty_bitmap_context);
  }
  if (extensions.has_dirty_bitmap_context) {
    CO_ASSIGN_OR_RETURN(const auto descriptors,
                        co_await query_extents(device, &BlockDevice::get_dirty_extents, request));
    append_chunk(reply, request, kDirtyBitmapContextId, descriptors, true);
  }
  co_return Buffer::copy_from(to_bytes(reply));
}

}  // namespace caldera::nbd
