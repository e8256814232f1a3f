#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace caldera {
namespace detail {

template <typename T>
struct TaskResult {
  std::optional<T> value;

  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A coroutine that starts when it is awaited or passed to TaskScope::spawn().
//
// Destroying a suspended Task cancels it: its locals are destroyed, and with them whatever it
// awaits. Every awaitable in this project supports that, so there are no cancellation tokens.
//
// A reference parameter must outlive the Task, which holds when the call is awaited in the same
// expression. Spawned coroutines take values. A lambda with captures must not be a coroutine.
//
// An exception propagates to the awaiting coroutine. One that leaves a spawned Task ends the
// process.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct Promise : detail::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    std::coroutine_handle<> continuation;
    std::exception_ptr exception;

    Task get_return_object() { return Task(std::coroutine_handle<Promise>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }
  };
  using promise_type = Promise;

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() {
    if (handle_.promise().exception) [[unlikely]] {
      std::rethrow_exception(handle_.promise().exception);
    }
    return handle_.promise().take_value();
  }

 private:
  explicit Task(std::coroutine_handle<Promise> handle) : handle_(handle) {}

  std::coroutine_handle<Promise> handle_;
};

}  // namespace caldera
