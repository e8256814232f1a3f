#include "protocol/staggered_calls.h"

#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kMaxTotalDelay = 500ms;

}  // namespace

Task<Status> run_staggered(std::vector<Task<Status>> tasks) {
  std::vector<std::optional<Status>> statuses(tasks.size());
  TaskScope scope;
  for (size_t index = 0; index < tasks.size(); ++index) {
    const Instant start_time = get_time();
    const Instant deadline = start_time + kMaxTotalDelay / tasks.size();
    scope.spawn(store_result(std::move(tasks[index]), statuses[index]));
    while (!statuses[index] && get_time() < deadline) {
      co_await scope.wait_for_next(deadline);
    }
    if (index + 1 < tasks.size()) {
      co_await sleep_until(std::min(deadline, get_time() + (get_time() - start_time)));
    }
  }
  co_await scope.join();
  for (std::optional<Status>& status : statuses) {
    CO_RETURN_IF_ERROR(*std::move(status));
  }
  co_return Status();
}

}  // namespace caldera
