#include "base/checksum.h"

#include <isa-l/crc.h>

#include <limits>

namespace caldera {

uint32_t compute_checksum(ByteSpan bytes, uint32_t seed) {
  CALDERA_ASSERT(bytes.size() <= std::numeric_limits<int>::max());
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

}  // namespace caldera
