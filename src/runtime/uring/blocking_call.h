#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <functional>

#include "base/detached_thread.h"
#include "base/file_descriptor.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// Runs `function` on a new thread, for rare calls that have no asynchronous form. The function
// continues if the Task is cancelled, so it must own all that it uses.
template <typename T>
Task<Result<T>> run_blocking_call(Ring& ring, std::move_only_function<Result<T>()> function) {
  struct Call {
    FileDescriptor event{::eventfd(0, EFD_CLOEXEC)};
    std::atomic<bool> is_finished = false;
    Result<T> result;
  };
  const auto call = std::make_shared<Call>();
  if (!call->event.is_open()) {
    co_return make_system_error(errno, "create eventfd");
  }
  const Status status = start_detached_thread([call, function = std::move(function)]() mutable {
    call->result = std::exchange(function, nullptr)();
    call->is_finished = true;
    ::eventfd_write(call->event.get_value(), 1);
  });
  if (!status) {
    co_return std::unexpected(status.error());
  }
  do {
    co_await ring.wait_readable(call->event.get_value(), call);
  } while (!call->is_finished);
  co_return std::move(call->result);
}

}  // namespace caldera::uring
