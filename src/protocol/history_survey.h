#pragma once

#include <optional>
#include <vector>

#include "protocol/history.pb.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"

namespace caldera {

class ClusterClient;

// Asks every group for its HistoryStatus. Concurrent callers share a round of calls, so their
// number does not grow with the square of the group count.
class HistorySurvey {
 public:
  // Element I is the state of group I, or empty if no leader of it has answered in time.
  using States = std::vector<std::optional<proto::HistoryStatus::State>>;

  explicit HistorySurvey(ClusterClient& cluster) : cluster_(cluster) {}

  // Returns the result of a round that starts after this call.
  Task<States> load_states();

 private:
  Task<> run_round(Future<States> result);

  ClusterClient& cluster_;
  std::optional<Future<States>> next_result_;  // Of the round that waits for `next_start_time_`.
  Instant next_start_time_ = Instant::min();
  TaskScope rounds_;
};

}  // namespace caldera
