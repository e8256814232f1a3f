#pragma once

#include <optional>
#include <type_traits>

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Repeats `make_call()` while it fails with kBusy. Fails with kUnavailable at the deadline.
template <typename Function>
std::invoke_result_t<Function> retry_while_busy(Instant deadline, Function make_call) {
  constexpr Duration kBusyDelay = 20ms;
  // A call that the deadline ends sooner says less about the cause than the previous answer.
  constexpr Duration kMinConclusiveDuration = 2s;
  for (std::optional<Error> busy_error;;) {
    const bool is_conclusive = get_time() + kMinConclusiveDuration < deadline;
    auto result = co_await make_call();
    if (has_error(result, ErrorCode::kBusy)) {
      busy_error = std::move(result.error());
    } else if (!busy_error || is_conclusive || get_time() < deadline ||
               !has_error(result, ErrorCode::kUnavailable)) {
      co_return result;
    }
    if (get_time() + kBusyDelay >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timed out: {}", *busy_error);
    }
    co_await sleep_for(kBusyDelay);
  }
}

}  // namespace caldera
