#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace caldera {

// Returns the CRC32C of `bytes`. Passing the checksum of a prefix as `seed` continues it.
uint32_t compute_checksum(ByteSpan bytes, uint32_t seed = 0);

}  // namespace caldera
