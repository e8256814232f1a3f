#include "gateway/write_queue.h"

namespace caldera {

void WriteQueue::add_writes(std::span<PendingWrite* const> writes) {
  std::unique_lock lock(mutex_);
  for (PendingWrite* write : writes) {
    writes_.push_back(write);
    block_count_ += write->block_count;
  }
  if (block_count_ >= wakeup_block_count_) {
    wakeup_block_count_ = kNoWakeup;
    lock.unlock();
    wake_consumer_();
  }
}

std::vector<PendingWrite*> WriteQueue::take_writes(uint64_t min_block_count,
                                                   uint64_t max_block_count) {
  const std::scoped_lock lock(mutex_);
  if (block_count_ < min_block_count) {
    wakeup_block_count_ = min_block_count;
    return {};
  }
  wakeup_block_count_ = kNoWakeup;
  std::vector<PendingWrite*> writes;
  writes.reserve(std::min<uint64_t>(writes_.size(), max_block_count));
  uint64_t taken_count = 0;
  for (; !writes_.empty() && taken_count < max_block_count; writes_.pop_front()) {
    writes.push_back(writes_.front());
    taken_count += writes.back()->block_count;
  }
  block_count_ -= taken_count;
  return writes;
}

}  // namespace caldera
