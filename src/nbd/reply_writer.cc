#include "nbd/reply_writer.h"

#include <algorithm>
#include <vector>

namespace caldera::nbd {
namespace {

constexpr size_t kHeaderSpaceSize = 256;
constexpr size_t kMaxExtentCount = 16384;

ChunkHeader make_chunk_header(const RequestHeader& request, ChunkType type, size_t length) {
  return {.type = std::to_underlying(type), .cookie = request.cookie, .length = length};
}

uint32_t get_extent_flags(const AllocationExtent& extent) {
  return extent.is_allocated ? 0 : kExtentHole | kExtentZero;
}

uint32_t get_extent_flags(const DirtyExtent& extent) { return extent.is_dirty ? kExtentDirty : 0; }

}  // namespace

template <Record... Records>
void ReplyWriter::send_records(const Records&... records) {
  constexpr size_t kSize = (sizeof(Records) + ...);
  if (header_space_.size() < kSize) {
    header_space_ = Buffer::allocate(kHeaderSpaceSize);
  }
  size_t offset = 0;
  for (const ByteSpan bytes : {get_record_bytes(records)...}) {
    copy_bytes(bytes, header_space_.get_bytes().subspan(offset));
    offset += bytes.size();
  }
  stream_.write(header_space_.get_slice(0, kSize));
  header_space_ = header_space_.get_slice(kSize, header_space_.size() - kSize);
}

void ReplyWriter::send_status(const RequestHeader& request, ReplyError error) {
  const Command command = request.get_command();
  if (uses_structured_replies_ && (command == Command::kRead || command == Command::kBlockStatus)) {
    send_records(make_chunk_header(request, ChunkType::kError, sizeof(ErrorDescriptor)),
                 ErrorDescriptor{.error = std::to_underlying(error), .message_length = 0});
  } else {
    send_records(SimpleReplyHeader{.error = std::to_underlying(error), .cookie = request.cookie});
  }
}

void ReplyWriter::send_data(const RequestHeader& request, BufferChain data) {
  CALDERA_ASSERT(get_total_size(data) == request.length);
  if (uses_structured_replies_) {
    const size_t length = sizeof(request.offset) + request.length;
    send_records(make_chunk_header(request, ChunkType::kOffsetData, length), request.offset);
  } else {
    send_records(SimpleReplyHeader{.error = 0, .cookie = request.cookie});
  }
  for (Buffer& buffer : data) {
    stream_.write(std::move(buffer));
  }
}

void ReplyWriter::send_extents(const RequestHeader& request,
                               std::span<const AllocationExtent> allocation,
                               std::span<const DirtyExtent> dirty_bitmap) {
  CALDERA_ASSERT(!allocation.empty() || !dirty_bitmap.empty());
  if (!allocation.empty()) {
    send_context_extents(request, kAllocationContextId, allocation, dirty_bitmap.empty());
  }
  if (!dirty_bitmap.empty()) {
    send_context_extents(request, kDirtyBitmapContextId, dirty_bitmap, true);
  }
}

template <typename Extent>
void ReplyWriter::send_context_extents(const RequestHeader& request, BigUint32 context_id,
                                       std::span<const Extent> extents, bool is_last_chunk) {
  const size_t max_count = (request.flags & kCommandRequestOne) != 0 ? 1 : kMaxExtentCount;
  std::vector<ExtentDescriptor> descriptors;
  uint64_t remaining_length = request.length;
  for (const Extent& extent : extents) {
    const uint32_t length = std::min(extent.length, remaining_length);
    const uint32_t flags = get_extent_flags(extent);
    if (!descriptors.empty() && descriptors.back().flags == flags) {
      descriptors.back().length += length;
    } else if (descriptors.size() == max_count) {
      break;
    } else if (length > 0) {
      descriptors.push_back({.length = length, .flags = flags});
    }
    remaining_length -= length;
  }
  CALDERA_ASSERT(!descriptors.empty());
  const ByteSpan payload = std::as_bytes(std::span(descriptors));
  ChunkHeader header =
      make_chunk_header(request, ChunkType::kBlockStatus, sizeof(context_id) + payload.size());
  if (!is_last_chunk) {
    header.flags = 0;
  }
  send_records(header, context_id);
  stream_.write(Buffer::copy_from(payload));
}

}  // namespace caldera::nbd
