#pragma once

#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace caldera {

template <typename T>
Task<> publish_result(Task<T> task, Future<T> result) {
  result.set_value(co_await task);
}

// Runs `task` in `scope`, so that cancelling the caller does not cancel it. A cancelled disk write
// may still land, so a task that writes to extents must keep them allocated until it completes.
template <typename T>
Task<T> run_to_completion(TaskScope& scope, Task<T> task) {
  const Future<T> result;
  scope.spawn(publish_result(std::move(task), result));
  co_return co_await result.wait();
}

}  // namespace caldera
