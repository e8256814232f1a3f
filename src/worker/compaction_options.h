#pragma once

#include <cstdint>

#include "protocol/geometry.h"

namespace caldera {

struct CompactionOptions {
  // The size of the chunks that relocation writes.
  uint32_t output_chunk_block_count = 8 * kMiB / kBlockSize;
};

}  // namespace caldera
