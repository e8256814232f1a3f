#include "runtime/uring/ring.h"

#include <poll.h>

#include <cstring>

#include "base/assert.h"
#include "base/counters.h"
#include "base/scope_exit.h"
#include "runtime/wait.h"

namespace caldera::uring {
namespace {

// The largest queues that fit in two pages. Some kernels charge them to RLIMIT_MEMLOCK, which all
// processes of a user share, so the usual 8 MiB admit 1,024 loops. A full submission queue costs
// one extra system call, and the kernel keeps overflowing completions.
constexpr unsigned kSubmissionQueueSize = 64;
constexpr unsigned kCompletionQueueSize = 128;

// liburing 2.3 lacks IORING_FEAT_NO_IOWAIT and IORING_ENTER_NO_IOWAIT.
constexpr unsigned kNoIowaitFeature = 1U << 17;
constexpr unsigned kNoIowaitFlag = 1U << 7;

constexpr Duration kUtilizationTimeConstant = 20ms;

const Counter kLoopIterations("loop_iterations");

// Other failures of io_uring_enter() are programming errors.
void check_enter_result(int result) {
  CALDERA_ASSERT(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN ||
                 result == -EBUSY);
}

__kernel_timespec to_kernel_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create() {
  io_uring_params parameters{.cq_entries = kCompletionQueueSize,
                             .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_CQSIZE};
  io_uring ring{};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, &ring, &parameters);
      result < 0) {
    return make_system_error(-result, "set up io_uring (requires Linux 6.1 and locked memory)");
  }
  return std::unique_ptr<Ring>(new Ring(ring));
}

Ring::~Ring() {
  io_uring_sqe* entry = allocate_entry();
  io_uring_prep_cancel(entry, nullptr, IORING_ASYNC_CANCEL_ANY);
  io_uring_sqe_set_data(entry, nullptr);
  while (in_flight_count_ > 0) {
    poll(std::nullopt);
  }
  io_uring_queue_exit(&ring_);
}

io_uring_sqe* Ring::allocate_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) {
    check_enter_result(io_uring_submit(&ring_));
    collect_completions();
  }
  return io_uring_get_sqe(&ring_);
}

void Ring::start_operation(io_uring_sqe* entry, Operation& operation, std::shared_ptr<void> owner) {
  CALDERA_ASSERT(!operation.is_in_flight() && owner != nullptr);
  io_uring_sqe_set_data(entry, &operation);
  operation.owner_ = std::move(owner);
  ++in_flight_count_;
}

void Ring::cancel_operation(Operation& operation) {
  if (operation.is_in_flight()) {
    io_uring_sqe* entry = allocate_entry();
    io_uring_prep_cancel(entry, &operation, 0);
    io_uring_sqe_set_data(entry, nullptr);
  }
}

Task<int> Ring::execute_entry(io_uring_sqe entry, std::shared_ptr<void> owner) {
  struct Request {
    std::shared_ptr<void> owner;
    int result = 0;
    WaitQueue finished;
    Operation operation{[this](int value) {
      result = value;
      finished.notify_all();
    }};
  };
  const auto request = std::make_shared<Request>();
  request->owner = std::move(owner);
  io_uring_sqe* queued_entry = allocate_entry();
  std::memcpy(queued_entry, &entry, sizeof(entry));
  start_operation(queued_entry, request->operation, request);
  const ScopeExit cancel([&] { cancel_operation(request->operation); });
  co_await request->finished.wait();
  co_return request->result;
}

Task<int> Ring::wait_readable(int descriptor, std::shared_ptr<void> owner) {
  io_uring_sqe entry{};
  io_uring_prep_poll_add(&entry, descriptor, POLLIN);
  return execute_entry(entry, std::move(owner));
}

void Ring::submit_entries() {
  if (io_uring_sq_ready(&ring_) > 0) {
    check_enter_result(io_uring_submit(&ring_));
  }
}

void Ring::poll(std::optional<Duration> timeout, unsigned completion_count) {
  completion_count = std::min(completion_count, kCompletionQueueSize);
  kLoopIterations.add();
  ++poll_count_;
  if (worker_pool_ != nullptr) {
    update_utilization();
  }
  if (!completions_.empty() || (timeout && *timeout <= Duration::zero())) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  } else if (is_iowait_disabled_) {
    check_enter_result(wait_without_iowait(timeout, completion_count));
  } else if (timeout) {
    __kernel_timespec limit = to_kernel_timespec(*timeout);
    io_uring_cqe* first = nullptr;
    check_enter_result(
        io_uring_submit_and_wait_timeout(&ring_, &first, completion_count, &limit, nullptr));
  } else {
    check_enter_result(io_uring_submit_and_wait(&ring_, completion_count));
  }
  if (worker_pool_ != nullptr) {
    poll_end_time_ = std::chrono::steady_clock::now();
  }
  collect_completions();
  dispatch_completions();
}

// Adds the last wait and the work after it to an exponential moving average.
void Ring::update_utilization() {
  const auto now = std::chrono::steady_clock::now();
  const Duration cycle_duration = now - std::exchange(poll_start_time_, now);
  utilization_ = (utilization_ * kUtilizationTimeConstant + (now - poll_end_time_)) /
                 (kUtilizationTimeConstant + cycle_duration);
}

void Ring::disable_iowait() { is_iowait_disabled_ = (ring_.features & kNoIowaitFeature) != 0; }

int Ring::wait_without_iowait(std::optional<Duration> timeout, unsigned completion_count) {
  submit_entries();
  const __kernel_timespec limit = to_kernel_timespec(timeout.value_or(Duration()));
  io_uring_getevents_arg argument{.ts = timeout ? reinterpret_cast<uintptr_t>(&limit) : 0};
  return io_uring_enter2(ring_.ring_fd, 0, completion_count,
                         IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG | kNoIowaitFlag,
                         reinterpret_cast<sigset_t*>(&argument), sizeof(argument));
}

void Ring::collect_completions() {
  // Peeking at an empty queue enters the kernel only if completions have overflowed or are
  // deferred. Newer kernels post only 20 deferred completions for each system call.
  io_uring_cqe* entry = nullptr;
  while (io_uring_peek_cqe(&ring_, &entry) == 0 && entry != nullptr) {
    if (auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry))) {
      completions_.push_back({operation, entry->res, (entry->flags & IORING_CQE_F_MORE) == 0});
    }
    io_uring_cqe_seen(&ring_, entry);
  }
}

void Ring::dispatch_completions() {
  // A handler that starts an operation may append to `completions_`.
  for (size_t index = 0; index < completions_.size(); ++index) {
    const auto [operation, result, is_final] = completions_[index];
    std::shared_ptr<void> owner;
    if (is_final) {
      owner = std::move(operation->owner_);
      --in_flight_count_;
    }
    operation->handler_(result);
  }
  completions_.clear();
}

}  // namespace caldera::uring
