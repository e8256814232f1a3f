#pragma once

#include <liburing.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace caldera::uring {

class WorkerPool;

// The io_uring instance of one thread.
class Ring {
 public:
  // A reusable request slot. The handler receives the result of each completion.
  class Operation {
   public:
    explicit Operation(std::move_only_function<void(int)> handler) : handler_(std::move(handler)) {}
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;

    // False inside the handler of the final completion.
    bool is_in_flight() const { return owner_ != nullptr; }

   private:
    friend class Ring;

    std::move_only_function<void(int)> handler_;
    std::shared_ptr<void> owner_;
  };

  static Result<std::unique_ptr<Ring>> create();

  // Cancels the operations in flight, and waits until the kernel has released their memory.
  ~Ring();

  // Returns an entry for an io_uring_prep_*() call, which start_operation() must follow.
  io_uring_sqe* allocate_entry();

  // `owner` holds `operation` and all that `entry` refers to. It lives until the final completion.
  void start_operation(io_uring_sqe* entry, Operation& operation, std::shared_ptr<void> owner);

  // The handler still runs, usually with -ECANCELED. Has no effect unless `operation` is in flight.
  void cancel_operation(Operation& operation);

  // Starts a copy of `entry` and returns its result. Destroying the Task cancels the operation.
  Task<int> execute_entry(io_uring_sqe entry, std::shared_ptr<void> owner);

  // Resumes when `descriptor` is readable or has failed. `owner` keeps it open.
  Task<int> wait_readable(int descriptor, std::shared_ptr<void> owner);

  // Submits the new entries, if there are any.
  void submit_entries();

  // Submits the new entries, waits up to `timeout` for `completion_count` completions, and runs the
  // handlers.
  void poll(std::optional<Duration> timeout, unsigned completion_count = 1);

  // Makes the kernel count the waits of poll() as idle time, from Linux 6.15. A poll that has new
  // entries then takes a second system call.
  void disable_iowait();

  // Called by that pool. The streams of this ring use it.
  void set_worker_pool(WorkerPool* pool) { worker_pool_ = pool; }
  WorkerPool* get_worker_pool() const { return worker_pool_; }

  // The thread's recent share of wall time outside poll(). It is 0 without a worker pool.
  double get_utilization() const { return utilization_; }
  uint64_t get_poll_count() const { return poll_count_; }

 private:
  struct Completion {
    Operation* operation;
    int result;
    bool is_final;
  };

  explicit Ring(const io_uring& ring) : ring_(ring) {}

  void update_utilization();
  int wait_without_iowait(std::optional<Duration> timeout, unsigned completion_count);

  // Moves the completions out of the kernel's queue, so that it rarely overflows.
  void collect_completions();
  void dispatch_completions();

  io_uring ring_;
  size_t in_flight_count_ = 0;
  bool is_iowait_disabled_ = false;
  std::vector<Completion> completions_;

  WorkerPool* worker_pool_ = nullptr;
  uint64_t poll_count_ = 0;
  double utilization_ = 0;
  std::chrono::steady_clock::time_point poll_start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point poll_end_time_ = poll_start_time_;
};

}  // namespace caldera::uring
