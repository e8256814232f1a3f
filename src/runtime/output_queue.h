#pragma once

#include <span>

#include "base/buffer.h"

namespace caldera {

// The unsent bytes of a Stream. Consecutive calls of append_bytes() share a Buffer.
class OutputQueue {
 public:
  size_t get_size() const { return size_; }

  // None is empty. Valid until the queue changes.
  std::span<const Buffer> get_buffers() const {
    return std::span(buffers_.data(), buffers_.size()).subspan(first_index_);
  }

  // Returns `size` new, uninitialized bytes at the end of the queue.
  MutableByteSpan append_bytes(size_t size);
  void append_buffer(Buffer buffer);

  void remove_prefix(size_t byte_count);

  // Moves the first `destination.size()` bytes to `destination`.
  void move_prefix(MutableByteSpan destination);

 private:
  Buffer allocate_block(size_t min_size);

  BufferChain buffers_;
  size_t first_index_ = 0;
  size_t size_ = 0;
  Buffer block_;  // From the start of the last run of appended bytes to the end of its allocation.
  size_t block_used_size_ = 0;

  // Hundreds of streams may each queue a few bytes in one loop iteration, which would empty the
  // pool.
  Buffer small_block_;
};

}  // namespace caldera
