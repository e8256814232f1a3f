#include "protocol/history_survey.h"

#include "base/counters.h"
#include "protocol/cluster_client.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

// A group without a leader must not keep the others from serving.
constexpr Duration kGroupTimeout = 3s;
constexpr Duration kRoundIntervalPerGroup = 2ms;

const Counter kHistoryQueries("history_queries");

}  // namespace

Task<HistorySurvey::States> HistorySurvey::load_states() {
  const Future<States> result = next_result_.value_or(Future<States>());
  if (!std::exchange(next_result_, result)) {
    rounds_.spawn(run_round(result));
  }
  co_return co_await result.wait();
}

// Rounds may overlap, so that a group without a leader delays a caller by only one timeout.
Task<> HistorySurvey::run_round(Future<States> result) {
  co_await sleep_until(std::max(next_start_time_, get_time()));
  next_result_.reset();
  std::vector<Task<Result<proto::HistoryStatus>>> calls;
  for (const proto::GroupLayout& layout : cluster_.get_group_layouts()) {
    kHistoryQueries.add();
    calls.push_back(cluster_.call_group(ShardId(layout.id()), methods::kGetHistoryStatus, {},
                                        {.deadline = get_time() + kGroupTimeout}));
  }
  next_start_time_ = get_time() + kRoundIntervalPerGroup * std::ssize(calls);
  States states;
  for (const auto& status : co_await wait_for_all(std::move(calls))) {
    states.push_back(status ? std::optional(status->state()) : std::nullopt);
  }
  result.set_value(std::move(states));
}

}  // namespace caldera
