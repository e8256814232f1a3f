#include "wal/blob_parity.h"

#include <algorithm>

#include "base/checksum.h"
#include "wal/extent_allocator.h"

namespace caldera::wal {
namespace {

// Processes as many bytes as the shorter span has.
void xor_bytes(ByteSpan source, MutableByteSpan destination) {
  std::ranges::transform(source, destination, destination.begin(), std::bit_xor());
}

}  // namespace

Buffer compute_parity_page(const BufferChain& pages) {
  Buffer parity = Buffer::allocate_zeroed(kPageSize);
  for (const Buffer& buffer : pages) {
    for (size_t offset = 0; offset < buffer.size(); offset += kPageSize) {
      xor_bytes(buffer.get_bytes().subspan(offset), parity.get_bytes());
    }
  }
  return parity;
}

bool correct_page(MutableByteSpan data, ByteSpan syndrome, uint32_t expected_checksum) {
  for (size_t offset = 0; offset < data.size(); offset += kPageSize) {
    xor_bytes(syndrome, data.subspan(offset));
    if (compute_checksum(data) == expected_checksum) {
      return true;
    }
    xor_bytes(syndrome, data.subspan(offset));
  }
  return false;
}

}  // namespace caldera::wal
