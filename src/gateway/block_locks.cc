#include "gateway/block_locks.h"

#include <algorithm>

#include "base/assert.h"

namespace caldera {

BlockLocks::Lock::Lock(BlockLocks& locks, uint64_t first_block, uint64_t end_block, Mode mode,
                       uint64_t writer_term)
    : locks_(locks),
      first_block_(first_block),
      end_block_(end_block),
      mode_(mode),
      writer_term_(writer_term) {
  CALDERA_ASSERT(locks_.locks_.empty() || locks_.locks_.back().writer_term_ <= writer_term_);
  locks_.locks_.push_back(*this);
  locks_.exclusive_count_ += mode_ == Mode::kExclusive ? 1 : 0;
}

BlockLocks::Lock::~Lock() {
  locks_.exclusive_count_ -= mode_ == Mode::kExclusive ? 1 : 0;
  locks_.lock_released_.notify_all();
}

bool BlockLocks::Lock::is_granted() const {
  const IntrusiveList<Lock>& order = locks_.locks_;
  if (order.front().writer_term_ != writer_term_) {
    return false;
  }
  return locks_.exclusive_count_ == 0 ||
         std::none_of(order.begin(), order.iterator_to(*this), [&](const Lock& earlier) {
           return earlier.first_block_ < end_block_ && first_block_ < earlier.end_block_ &&
                  (mode_ == Mode::kExclusive || earlier.mode_ == Mode::kExclusive);
         });
}

Task<> BlockLocks::Lock::wait_until_granted() {
  while (!is_granted()) {
    co_await locks_.lock_released_.wait();
  }
}

}  // namespace caldera
