// Hints that load memory into the CPU cache. They let the misses of a batch overlap, which would
// otherwise follow each other. See journal/gateway-cache-misses.md.
#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"

namespace caldera {

inline constexpr size_t kCacheLineSize = 64;

inline void prefetch_bytes(ByteSpan bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

template <typename T>
void prefetch_object(const T& object) {
  const ByteSpan bytes = std::as_bytes(std::span(&object, 1));
  prefetch_bytes(bytes);
  __builtin_prefetch(&bytes.back());  // An unaligned object ends in a further line.
}

}  // namespace caldera
