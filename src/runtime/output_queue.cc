#include "runtime/output_queue.h"

#include <algorithm>

namespace caldera {
namespace {

constexpr size_t kSmallBlockSize = 480;

// An empty queue with a larger capacity is freed.
constexpr size_t kMaxRetainedCapacity = 128;

}  // namespace

Buffer OutputQueue::allocate_block(size_t min_size) {
  if (min_size > kSmallBlockSize || small_block_.is_shared()) {
    return min_size > Buffer::kPooledSize ? Buffer::allocate(min_size) : Buffer::allocate_pooled();
  }
  if (small_block_.empty()) {
    small_block_ = Buffer::allocate(kSmallBlockSize);
  }
  return small_block_;
}

MutableByteSpan OutputQueue::append_bytes(size_t size) {
  if (size == 0) {
    return {};
  }
  if (size > block_.size() - block_used_size_) {
    block_ = allocate_block(size);
    block_used_size_ = 0;
    buffers_.emplace_back();
  } else if (buffers_.back().data() != block_.data()) {
    block_ = block_.get_slice(block_used_size_, block_.size() - block_used_size_);
    block_used_size_ = 0;
    buffers_.emplace_back();
  }
  block_used_size_ += size;
  size_ += size;
  buffers_.back() = block_.get_slice(0, block_used_size_);
  return buffers_.back().get_bytes().last(size);
}

void OutputQueue::append_buffer(Buffer buffer) {
  if (!buffer.empty()) {
    size_ += buffer.size();
    buffers_.push_back(std::move(buffer));
  }
}

void OutputQueue::remove_prefix(size_t byte_count) {
  CALDERA_ASSERT(byte_count <= size_);
  size_ -= byte_count;
  while (byte_count > 0) {
    Buffer& buffer = buffers_[first_index_];
    if (byte_count < buffer.size()) {
      buffer = buffer.get_slice(byte_count, buffer.size() - byte_count);
      break;
    }
    byte_count -= std::exchange(buffer, {}).size();
    ++first_index_;
  }
  if (2 * first_index_ >= buffers_.size()) {
    buffers_.erase(buffers_.begin(), buffers_.begin() + std::exchange(first_index_, 0));
  }
  if (size_ == 0) {
    block_ = {};
    block_used_size_ = 0;
    if (buffers_.capacity() > kMaxRetainedCapacity) {
      buffers_.shrink_to_fit();
    }
  }
}

void OutputQueue::move_prefix(MutableByteSpan destination) {
  CALDERA_ASSERT(destination.size() <= size_);
  MutableByteSpan remainder = destination;
  for (size_t index = first_index_; !remainder.empty(); ++index) {
    const size_t length = std::min(buffers_[index].size(), remainder.size());
    copy_bytes(buffers_[index].get_bytes().first(length), remainder);
    remainder = remainder.subspan(length);
  }
  remove_prefix(destination.size());
}

}  // namespace caldera
