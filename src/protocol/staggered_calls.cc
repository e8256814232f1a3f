#include "protocol/staggered_calls.h"

#include <algorithm>
#include <deque>

#include "base/hash_map.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr Duration kMaxTotalDelay = 500ms;

struct Round {
  HashSet<std::string> nodes;
  std::vector<Task<Status>> tasks;
  TaskScope scope;
};

// Returns the first round that uses no node of `layout`, and adds those nodes to it.
Round& assign_round(std::deque<Round>& rounds, const proto::GroupLayout& layout) {
  const auto& nodes = layout.replica_addresses();
  const auto position = std::ranges::find_if(rounds, [&](const Round& round) {
    return std::ranges::none_of(nodes,
                                [&](const auto& node) { return round.nodes.contains(node); });
  });
  Round& round = position == rounds.end() ? rounds.emplace_back() : *position;
  round.nodes.insert(nodes.begin(), nodes.end());
  return round;
}

}  // namespace

Task<Status> run_staggered(std::vector<proto::GroupLayout> layouts,
                           std::function<Task<Status>(ShardId)> make_task) {
  std::deque<std::optional<Status>> statuses;
  std::deque<Round> rounds;
  for (const proto::GroupLayout& layout : layouts) {
    if (layout.id() != 0) {
      assign_round(rounds, layout).tasks.push_back(make_task(ShardId(layout.id())));
    }
  }
  for (Round& round : rounds) {
    const Instant start_time = get_time();
    const Instant deadline = start_time + kMaxTotalDelay / rounds.size();
    for (Task<Status>& task : round.tasks) {
      round.scope.spawn(store_result(std::move(task), statuses.emplace_back()));
    }
    if (round.scope.size() == round.tasks.size()) {
      co_await round.scope.wait_for_next(deadline);
    }
    if (&round != &rounds.back()) {
      co_await sleep_until(std::min(deadline, get_time() + (get_time() - start_time)));
    }
  }
  for (Round& round : rounds) {
    co_await round.scope.join();
  }
  for (std::optional<Status>& status : statuses) {
    CO_RETURN_IF_ERROR(*std::move(status));
  }
  co_return Status();
}

}  // namespace caldera
