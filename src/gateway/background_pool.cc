#include "gateway/background_pool.h"

#include <algorithm>

#include "base/counters.h"
#include "runtime/future.h"

namespace caldera {
namespace {

// A job waits for the nodes about half of the time, so this many occupy a thread.
constexpr size_t kTargetJobCount = 2;

const Counter kBackgroundJobs("background_jobs");

// The job's frames refer to the caller's, so they are destroyed before the caller resumes.
Task<> run_and_report(const IoJob& job, ObjectIo& io, std::function<void(Status)> handle_result) {
  Status status = co_await job(io);
  handle_result(std::move(status));
}

}  // namespace

void BackgroundPool::add_thread(BackgroundThread& thread, Executor executor) {
  const std::scoped_lock lock(mutex_);
  members_.push_back({&thread, std::move(executor)});
}

Task<Status> BackgroundPool::run_job(ObjectIo& local_io, const Executor& local_executor,
                                     IoJob job) {
  Member* const member = acquire_member();
  if (member == nullptr) {
    co_return co_await job(local_io);
  }
  kBackgroundJobs.add();
  const Future<Status> result;
  member->executor([&] {
    member->thread->start_job(job, [&](Status status) {
      local_executor([&result, status = std::move(status)] { result.set_value(status); });
    });
  });
  const Status status = co_await result.wait();
  release_member(*member);
  co_return status;
}

// First fit, so that a light load needs the connections and buffers of only one thread.
BackgroundPool::Member* BackgroundPool::acquire_member() {
  const std::scoped_lock lock(mutex_);
  const auto best = std::ranges::min_element(members_, {}, [](const Member& member) {
    return std::max(member.job_count + 1, kTargetJobCount);
  });
  if (best == members_.end()) {
    return nullptr;
  }
  ++best->job_count;
  return &*best;
}

void BackgroundPool::release_member(Member& member) {
  const std::scoped_lock lock(mutex_);
  --member.job_count;
}

BackgroundThread::BackgroundThread(Runtime runtime, std::vector<Address> metadata_addresses,
                                   BackgroundPool& pool, Executor executor)
    : cluster_(runtime,
               {.metadata_addresses = std::move(metadata_addresses), .tracks_copysets = true}) {
  tasks_.spawn(join_pool(pool, std::move(executor)));
}

void BackgroundThread::start_job(const IoJob& job, std::function<void(Status)> handle_result) {
  tasks_.spawn(run_and_report(job, io_, std::move(handle_result)));
}

Task<> BackgroundThread::join_pool(BackgroundPool& pool, Executor executor) {
  while (cluster_.get_view_count() == 0) {
    co_await cluster_.wait_for_view(Instant::max());
  }
  pool.add_thread(*this, std::move(executor));
}

}  // namespace caldera
