#pragma once

#include <cstdint>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Orders the modifications of one volume. Writes of whole blocks run concurrently, even if they
// overlap. A read-modify-write is exclusive. A modification of a later writer follows all of
// those of earlier ones.
class BlockLocks {
 public:
  enum class Mode { kShared, kExclusive };

  // Takes its place in the order on construction, and leaves it on destruction.
  class Lock : public ListHook {
   public:
    // `writer_term` must not be below that of an existing Lock.
    Lock(BlockLocks& locks, uint64_t first_block, uint64_t end_block, Mode mode,
         uint64_t writer_term);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

    bool is_granted() const;
    Task<> wait_until_granted();

   private:
    BlockLocks& locks_;
    uint64_t first_block_;
    uint64_t end_block_;
    Mode mode_;
    uint64_t writer_term_;
  };

 private:
  IntrusiveList<Lock> locks_;  // In request order.
  size_t exclusive_count_ = 0;
  WaitQueue lock_released_;
};

}  // namespace caldera
