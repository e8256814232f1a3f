#include "runtime/uring/worker_pool.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/counters.h"
#include "base/units.h"

namespace caldera::uring {
namespace {

// The cost of a job is its byte count plus this.
constexpr size_t kFixedJobCost = 8 * kKiB;
// A worker is woken for each such cost, which takes it about 100 us.
constexpr size_t kCostPerWorker = 128 * kKiB;
// The first small jobs of a loop iteration cost less than their handoff, up to this total.
constexpr size_t kMaxInlineCost = 40 * kKiB;

const Counter kOffloadedJobs("offloaded_jobs");

}  // namespace

WorkerPool::WorkerPool(Ring& ring, size_t thread_count, double min_utilization)
    : ring_(ring),
      min_utilization_(min_utilization),
      completion_event_(
          std::make_shared<FileDescriptor>(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))) {
  CALDERA_ASSERT(thread_count > 0 && completion_event_->is_open());
  ring_.set_worker_pool(this);
  while (threads_.size() < thread_count) {
    threads_.emplace_back(&WorkerPool::run_worker, this);
  }
  finisher_.spawn(finish_jobs());
}

WorkerPool::~WorkerPool() {
  ring_.set_worker_pool(nullptr);
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_all();
  threads_.clear();
}

bool WorkerPool::should_offload(size_t byte_count) {
  if (std::exchange(poll_count_, ring_.get_poll_count()) != ring_.get_poll_count()) {
    inline_cost_ = 0;
  }
  inline_cost_ += kFixedJobCost + byte_count;
  return min_utilization_ == 0 ||
         (inline_cost_ > kMaxInlineCost && ring_.get_utilization() >= min_utilization_);
}

void WorkerPool::submit_job(std::unique_ptr<Job> job, size_t byte_count) {
  kOffloadedJobs.add();
  new_cost_ += job->cost_ = kFixedJobCost + byte_count;
  new_jobs_.push_back(std::move(job));
  if (new_cost_ >= kCostPerWorker) {
    publish_jobs();
  } else {
    Scheduler::get_current().schedule_output(publisher_);  // Behind the other output.
  }
}

void WorkerPool::publish_jobs() {
  publisher_.cancel();
  size_t wakeup_count = 0;
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(new_jobs_, std::back_inserter(queued_jobs_));
    pending_cost_ += std::exchange(new_cost_, 0);
    const size_t target_count =
        std::min(threads_.size(), divide_round_up(pending_cost_, kCostPerWorker));
    wakeup_count = std::min(subtract_saturating(target_count, awake_count_), queued_jobs_.size());
    awake_count_ += wakeup_count;
    wakeup_count_ += wakeup_count;
  }
  new_jobs_.clear();
  for (; wakeup_count > 0; --wakeup_count) {
    wakeup_.notify_one();
  }
}

void WorkerPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), "sender");
  std::unique_lock lock(mutex_);
  while (true) {
    wakeup_.wait(lock, [this] { return wakeup_count_ > 0 || is_stopping_; });
    if (is_stopping_) {
      return;
    }
    --wakeup_count_;
    while (!queued_jobs_.empty()) {
      std::unique_ptr<Job> job = std::move(queued_jobs_.front());
      queued_jobs_.pop_front();
      lock.unlock();
      job->execute();
      lock.lock();
      pending_cost_ -= job->cost_;
      // The stream of a large job probably has more output.
      const bool should_signal = queued_jobs_.empty() || job->cost_ > 2 * kCostPerWorker;
      executed_jobs_.push_back(std::move(job));
      if (should_signal && !std::exchange(is_completion_signaled_, true)) {
        lock.unlock();
        ::eventfd_write(completion_event_->get_value(), 1);
        lock.lock();
      }
    }
    --awake_count_;
  }
}

Task<> WorkerPool::finish_jobs() {
  for (JobList jobs;; jobs.clear()) {
    co_await ring_.wait_readable(completion_event_->get_value(), completion_event_);
    eventfd_t count = 0;
    ::eventfd_read(completion_event_->get_value(), &count);
    {
      const std::scoped_lock lock(mutex_);
      jobs.swap(executed_jobs_);
      is_completion_signaled_ = false;
    }
    for (const std::unique_ptr<Job>& job : jobs) {
      job->finish();
    }
  }
}

}  // namespace caldera::uring
