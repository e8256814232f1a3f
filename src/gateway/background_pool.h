// The threads of a gateway that code, encrypt and send chunks, so that the threads that answer
// clients do not. See journal/background-threads.md.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "chunk/io_job.h"
#include "runtime/executor.h"

namespace caldera {

class BackgroundThread;

// It is thread-safe, and must outlive its threads.
class BackgroundPool {
 public:
  // `executor` reaches the loop of `thread`.
  void add_thread(BackgroundThread& thread, Executor executor);

  // Runs `job` on a thread of the pool, or with `local_io` if the pool is empty. `local_executor`
  // reaches the calling thread. The Task may be cancelled only once all loops have stopped.
  Task<Status> run_job(ObjectIo& local_io, const Executor& local_executor, IoJob job);

 private:
  struct Member {
    BackgroundThread* thread = nullptr;
    Executor executor;
    size_t job_count = 0;
  };

  // Counts one more job for the result, which is null if the pool is empty.
  Member* acquire_member();
  void release_member(Member& member);

  std::mutex mutex_;
  std::deque<Member> members_;
};

// The state of one such thread. It has its own connections and its own view of the cluster, and
// joins `pool` once it has loaded that view.
class BackgroundThread {
 public:
  BackgroundThread(Runtime runtime, std::vector<Address> metadata_addresses, BackgroundPool& pool,
                   Executor executor);

  // `job` must stay valid until the call of `handle_result`.
  void start_job(const IoJob& job, std::function<void(Status)> handle_result);

 private:
  Task<> join_pool(BackgroundPool& pool, Executor executor);

  ClusterClient cluster_;
  ObjectIo io_{cluster_};
  TaskScope tasks_;
};

}  // namespace caldera
