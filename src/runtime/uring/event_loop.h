#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace caldera {

struct EventLoopOptions {
  // The local IP address of outgoing TCP connections. If empty, the kernel chooses.
  std::string source_host;
};

// The production runtime of one thread, on io_uring. Requires Linux 6.1.
//
// Only post() may be called from another thread. The loop's Scheduler is the current one of its
// thread for as long as the loop exists. Streams, Listeners and Disks must be destroyed first.
class EventLoop {
 public:
  // Also raises the process's soft limit on file descriptors to the hard limit.
  static Result<std::unique_ptr<EventLoop>> create(const EventLoopOptions& options = {});
  ~EventLoop();

  const Clock& get_clock() const;
  Scheduler& get_scheduler();
  Random& get_random();

  // Plain TCP and Unix sockets. rpc::TlsNetwork adds authentication and encryption.
  Network& get_network();

  // Runs the loop until `task` finishes, and returns its result.
  template <typename T>
  T run(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_until_finished(std::move(task));
    } else {
      std::optional<T> result;
      run_until_finished(store_result(std::move(task), result));
      return std::move(*result);
    }
  }

  // Runs `function` on the loop's thread, in posting order. Thread-safe. Functions that have not
  // run when the loop is destroyed are discarded.
  void post(std::move_only_function<void()> function);

  // Runs `function` on a new thread, for rare calls that have no asynchronous form. It continues if
  // the Task is cancelled, so it must own all that it uses.
  Task<Status> run_blocking_call(std::move_only_function<Status()> function);

  // Resumes once the process has received SIGTERM or SIGINT. From the start of the first call,
  // these signals no longer terminate the process. Any number of loops may wait.
  Task<> wait_for_termination_signal();

  // Opens and exclusively locks a file or a block device; fails with kConflict if it is in use. A
  // missing file is created atomically with `create_size` zero bytes, or fails with kNotFound if
  // `create_size` is 0. Blocks the thread.
  Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& path,
                                          uint64_t create_size = 0);

 private:
  struct State;

  explicit EventLoop(std::unique_ptr<State> state);

  void run_until_finished(Task<> task);

  std::unique_ptr<State> state_;
};

// Sets the soft RLIMIT_NOFILE, usually 1,024, to the hard limit. EventLoop::create() calls it.
void raise_descriptor_limit();

}  // namespace caldera
