#include "runtime/task_scope.h"

namespace caldera {

// The outermost coroutine of a spawned Task. Its frame is destroyed when the Task finishes.
struct TaskScope::Root {
  struct Promise : RootLink {
    Promise(TaskScope& owner, Task<>& /*task*/) : scope(owner) {
      handle = std::coroutine_handle<Promise>::from_promise(*this);
      scope.roots_.push_back(*this);
      ++scope.task_count_;
    }
    ~Promise() {
      --scope.task_count_;
      scope.task_finished_.notify_all();
    }

    Root get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    TaskScope& scope;
  };
  using promise_type = Promise;
};

TaskScope::Root TaskScope::run_root(Task<> task) { co_await task; }

void TaskScope::spawn(Task<> task) { run_root(std::move(task)); }

void TaskScope::cancel_all() {
  while (!roots_.empty()) {
    roots_.back().handle.destroy();
  }
}

void TaskScope::cancel_oldest() {
  CALDERA_ASSERT(!empty());
  roots_.front().handle.destroy();
}

Task<> TaskScope::join() {
  while (!empty()) {
    co_await task_finished_.wait();
  }
}

Task<Status> run_all(std::vector<Task<Status>> tasks) {
  for (Status& status : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(std::move(status));
  }
  co_return Status();
}

}  // namespace caldera
