#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "gateway/pending_write.h"

namespace caldera {

// The writes that wait for a journal batch. It is thread-safe, and wakes its one consumer only when
// that can start a batch.
class WriteQueue {
 public:
  // `wake_consumer` is called on the thread that adds writes.
  explicit WriteQueue(std::function<void()> wake_consumer)
      : wake_consumer_(std::move(wake_consumer)) {}

  void add_writes(std::span<PendingWrite* const> writes);

  // Removes the oldest writes, until they have `max_block_count` blocks. If fewer than
  // `min_block_count` blocks wait, it returns none, and the consumer is woken once that many do.
  std::vector<PendingWrite*> take_writes(uint64_t min_block_count, uint64_t max_block_count);

 private:
  static constexpr uint64_t kNoWakeup = UINT64_MAX;

  std::function<void()> wake_consumer_;
  std::mutex mutex_;
  std::deque<PendingWrite*> writes_;
  uint64_t block_count_ = 0;
  uint64_t wakeup_block_count_ = 1;
};

}  // namespace caldera
