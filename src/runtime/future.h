#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// A value that one party sets once and others await. Copies share the value, so either side may be
// destroyed first.
template <typename T>
class Future {
 public:
  void set_value(T value) const {
    state_->value.emplace(std::move(value));
    state_->waiters.notify_all();
  }

  // Returns a copy of the value once it is set.
  Task<T> wait() const { return wait_for_state(state_); }

 private:
  struct State {
    std::optional<T> value;
    WaitQueue waiters;
  };

  static Task<T> wait_for_state(std::shared_ptr<State> state) {
    while (!state->value) {
      co_await state->waiters.wait();
    }
    co_return *state->value;
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace caldera
