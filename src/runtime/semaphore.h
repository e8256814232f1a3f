#pragma once

#include <cstdint>
#include <memory>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// A counting semaphore that grants units in request order. It must outlive its Permits.
class Semaphore {
  struct Releaser {
    uint64_t unit_count;
    void operator()(Semaphore* semaphore) const;
  };

 public:
  // Returns its units on destruction or reset().
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // A `unit_count` above the capacity is treated as the capacity.
  Task<Permit> acquire(uint64_t unit_count = 1);

  // Returns an empty Permit if acquire() would wait.
  Permit try_acquire(uint64_t unit_count = 1);

 private:
  struct Request : ListHook {
    WaitQueue became_first;
  };

  void wake_first_request();

  uint64_t capacity_;
  uint64_t available_;
  IntrusiveList<Request> requests_;
};

}  // namespace caldera
