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
  std::deque<Round> rounds;
  for (const proto::GroupLayout& layout : layouts) {
    if (layout.id() != 0) {
      assign_round(rounds, layout).tasks.push_back(make_task(ShardId(layout.id())));
    }
  }
  std::vector<std::optional<Status>> statuses(rounds.size());
  TaskScope scope;
  for (size_t index = 0; index < rounds.size(); ++index) {
    const Instant start_time = get_time();
    const Instant deadline = start_time + kMaxTotalDelay / rounds.size();
    scope.spawn(store_result(run_all(std::move(rounds[index].tasks)), statuses[index]));
    while (!statuses[index] && get_time() < deadline) {
      co_await scope.wait_for_next(deadline);
    }
    if (index + 1 < rounds.size()) {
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
