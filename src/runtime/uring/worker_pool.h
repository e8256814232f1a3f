#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "runtime/task_scope.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// Threads that take short, nonblocking jobs off the thread of a Ring while it is nearly saturated.
// Only that thread may call it. The jobs of one loop iteration share the wakeups in both
// directions.
class WorkerPool {
 public:
  // It is destroyed on the thread of the Ring.
  class Job {
   public:
    virtual ~Job() = default;
    virtual void execute() = 0;  // On a worker.
    virtual void finish() = 0;   // Afterwards, on the thread of the Ring.

   private:
    friend class WorkerPool;
    size_t cost_ = 0;
  };

  // Below this Ring::get_utilization(), a handoff would add latency and CPU time for no gain.
  static constexpr double kDefaultMinUtilization = 0.75;

  // With a `min_utilization` of 0, every job is offloaded.
  WorkerPool(Ring& ring, size_t thread_count, double min_utilization = kDefaultMinUtilization);
  // Drops the unfinished jobs.
  ~WorkerPool();

  // Whether a job of `byte_count` bytes should go to a worker. If not, the caller executes it.
  bool should_offload(size_t byte_count);

  // `byte_count` is the size of the data that `job` processes.
  void submit_job(std::unique_ptr<Job> job, size_t byte_count);

 private:
  using JobList = std::vector<std::unique_ptr<Job>>;

  void publish_jobs();
  void run_worker();
  Task<> finish_jobs();

  Ring& ring_;
  double min_utilization_;
  uint64_t poll_count_ = 0;  // Of the ring, at the last should_offload().
  size_t inline_cost_ = 0;   // Since that poll.
  JobList new_jobs_;
  size_t new_cost_ = 0;
  Callback publisher_{[this] { publish_jobs(); }};
  std::shared_ptr<FileDescriptor> completion_event_;

  std::mutex mutex_;  // Guards the following group.
  std::deque<std::unique_ptr<Job>> queued_jobs_;
  JobList executed_jobs_;
  size_t pending_cost_ = 0;  // Of the queued and the running jobs.
  size_t awake_count_ = 0;   // Includes `wakeup_count_`.
  size_t wakeup_count_ = 0;  // The wakeups that no worker has yet consumed.
  bool is_completion_signaled_ = false;
  bool is_stopping_ = false;

  std::condition_variable wakeup_;
  std::vector<std::jthread> threads_;
  TaskScope finisher_;
};

}  // namespace caldera::uring
