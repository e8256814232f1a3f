#pragma once

#include <type_traits>

#include "base/result.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

// Repeats `make_call()` while it fails with kBusy. Fails with kUnavailable at the deadline.
template <typename Function>
std::invoke_result_t<Function> retry_while_busy(Instant deadline, Function make_call) {
  constexpr Duration kBusyDelay = 20ms;
  while (true) {
    auto result = co_await make_call();
    if (!has_error(result, ErrorCode::kBusy)) {
      co_return result;
    }
    if (get_time() + kBusyDelay >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "timed out: {}", result.error());
    }
    co_await sleep_for(kBusyDelay);
  }
}

}  // namespace caldera
