// What the import and the export of an image have in common.
#pragma once

#include <functional>

#include "base/units.h"
#include "management/context.h"
#include "runtime/future.h"
#include "runtime/transfer_window.h"

namespace caldera::management {

inline constexpr uint64_t kMaxTransferSize = 8 * kMiB;
inline constexpr uint64_t kTransferWindowSize = 8 * kMaxTransferSize;

// Once it is set, an operation stops, removes what it has created, and fails with that error.
using Interruption = Future<Error>;

// Returns the result of `task`, or cancels it and returns the error of `interruption`.
template <typename T>
Task<Result<T>> run_until_interrupted(Task<Result<T>> task, Interruption interruption) {
  std::optional<Result<T>> result;
  std::optional<Error> error;
  TaskScope scope;
  scope.spawn(store_result(interruption.wait(), error));
  if (!error) {
    scope.spawn(store_result(std::move(task), result));
  }
  if (scope.size() == 2) {
    co_await scope.wait_for_next();
  }
  co_return result ? *std::move(result) : std::unexpected(*std::move(error));
}

// Sets `interruption` after `timeout` without a call of record_progress().
class StallDetector {
 public:
  StallDetector(Duration timeout, Interruption interruption);

  void record_progress() { stall_duration_ = {}; }

 private:
  Task<> report_stall(Duration timeout, Interruption interruption);

  Duration stall_duration_{};
  TaskScope detector_;
};

// Returns `prefix` with a random suffix.
std::string make_temporary_name(const Context& context, std::string_view prefix);

}  // namespace caldera::management
