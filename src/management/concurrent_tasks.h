#pragma once

#include <ranges>

#include "runtime/task_scope.h"

namespace caldera::management {

inline Task<> store_first_error(Task<Status> task, Status& status) {
  if (Status result = co_await task; status) {
    status = std::move(result);
  }
}

// Runs the Task<Status> `make_task(item)` for each of `items`, at most `max_task_count` at a time.
// Returns the first error, after which it starts no further task.
template <std::ranges::range Range, typename Function>
Task<Status> run_for_each_item(const Range& items, size_t max_task_count, Function make_task) {
  Status status;
  TaskScope tasks;
  for (const auto& item : items) {
    while (tasks.size() >= max_task_count) {
      co_await tasks.wait_for_next();
    }
    if (!status) {
      break;
    }
    tasks.spawn(store_first_error(make_task(item), status));
  }
  co_await tasks.join();
  co_return status;
}

}  // namespace caldera::management
