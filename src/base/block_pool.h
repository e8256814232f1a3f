// The memory of buffered and cached blocks. It consists of transparent huge pages, because the
// blocks are accessed at random, and a TLB miss is expensive in a VM. The pool never shrinks.
#pragma once

#include "base/buffer.h"

namespace caldera {

// Returns kIoAlignment uninitialized bytes, preferably those that this thread released last.
Buffer allocate_block();

// `bytes` has kIoAlignment bytes.
inline Buffer copy_to_block(ByteSpan bytes) {
  Buffer block = allocate_block();
  CALDERA_ASSERT(bytes.size() == block.size());
  copy_bytes(bytes, block.get_bytes());
  return block;
}

}  // namespace caldera
