#pragma once

#include <cstdint>

#include "runtime/task_scope.h"

namespace caldera {

// Bounds the number and the total size of the transfers in progress, and keeps the first error.
class TransferWindow {
 public:
  explicit TransferWindow(uint64_t max_total_size) : max_total_size_(max_total_size) {}

  // Fails without starting `transfer` once an earlier one has failed. `size` must fit the window.
  Task<Status> start_transfer(uint64_t size, Task<Status> transfer);

  Task<Status> finish_transfers();

 private:
  Task<> run_transfer(uint64_t size, Task<Status> transfer);

  uint64_t max_total_size_;
  Status status_;
  uint64_t total_size_ = 0;
  TaskScope transfers_;
};

}  // namespace caldera
