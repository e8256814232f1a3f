// From format version 2, the pages of a blob part are followed by their XOR.
#pragma once

#include "base/buffer.h"

namespace caldera::wal {

// Returns the XOR of all pages of `pages`. It is zero for an intact part with its parity page.
Buffer compute_parity_page(const BufferChain& pages);

// Adds `syndrome`, the XOR of a damaged part and its parity page, to the one page of `data` with
// which `data` has `expected_checksum`. Returns false, and changes nothing, if there is none.
bool correct_page(MutableByteSpan data, ByteSpan syndrome, uint32_t expected_checksum);

}  // namespace caldera::wal
