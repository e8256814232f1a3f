#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <type_traits>

#include "runtime/task.h"

namespace caldera::backup {

// Runs functions that block, or compute for milliseconds, without delaying the event loop.
class BlockingExecutor {
 public:
  using Function = std::move_only_function<void(std::stop_token)>;

  virtual ~BlockingExecutor() = default;

  // Returns the result of `function(stop_token)`. If the Task is cancelled, the function gets a
  // stop request and may continue, so it must own all that it uses.
  template <typename Callable, typename Value = std::invoke_result_t<Callable, std::stop_token>>
  Task<Value> call_function(Callable function) {
    const auto result = std::make_shared<std::optional<Value>>();
    co_await run_function([result, function = std::move(function)](std::stop_token stop) mutable {
      *result = function(std::move(stop));
    });
    co_return std::move(**result);
  }

 private:
  virtual Task<> run_function(Function function) = 0;
};

}  // namespace caldera::backup
