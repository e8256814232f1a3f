#pragma once

#include "base/buffer.h"
#include "base/fifo_cache.h"

namespace caldera {

// What the views of a thread show, by a view's identifier and a block of its volume. A hit needs no
// lookup in the map, and a relocation evicts nothing. Each view's Tail keeps its entries current.
using BlockCache = FifoCache<std::pair<uint64_t, uint64_t>, Buffer>;

}  // namespace caldera
