// Structured concurrency: every running coroutine has an owner that cancels it.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Owns concurrent Tasks, and cancels the unfinished ones on destruction. Declare it after the
// members that they use. A Task must not destroy or cancel the scope that it runs in.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` inline until it first suspends.
  void spawn(Task<> task);

  void cancel_all();
  void cancel_oldest();

  // Resumes once no Task is left.
  Task<> join();

  // Resumes when the next Task finishes, or at `deadline`.
  WaitQueue::Awaiter wait_for_next(Instant deadline = Instant::max()) {
    return task_finished_.wait_until(deadline);
  }

  size_t size() const { return task_count_; }
  bool empty() const { return task_count_ == 0; }

 private:
  struct Root;
  struct RootLink : ListHook {
    std::coroutine_handle<> handle;
  };

  Root run_root(Task<> task);

  IntrusiveList<RootLink> roots_;
  size_t task_count_ = 0;
  WaitQueue task_finished_;
};

// Awaits `task` and stores its result in `result`.
template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

// Runs `tasks` concurrently, and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn(store_result(std::move(tasks[index]), slots[index]));
  }
  co_await scope.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) {
    results.push_back(std::move(*slot));
  }
  co_return results;
}

// Runs `tasks` concurrently until all have completed, and returns the first error.
Task<Status> run_all(std::vector<Task<Status>> tasks);

// Returns the result of `task`, or cancels it at `deadline` and returns nullopt.
template <typename T>
Task<std::optional<T>> run_until_deadline(Task<T> task, Instant deadline) {
  std::optional<T> result;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result));
  if (!scope.empty()) {
    co_await scope.wait_for_next(deadline);
  }
  co_return result;
}

}  // namespace caldera
