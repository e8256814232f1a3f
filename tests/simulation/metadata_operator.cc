#include "simulation/metadata_operator.h"

#include <sstream>

#include "management/quorum_diagnosis.h"

namespace caldera::simulation {

Task<> declare_destroyed_replicas_lost(Cluster& cluster) {
  constexpr Duration kPollInterval = 5s;
  constexpr std::string_view kCommand = "'caldera metadata declare-lost";
  while (true) {
    co_await sleep_for(kPollInterval);
    management::Context context = cluster.make_context();
    for (const std::string& problem : co_await diagnose_metadata_groups(context)) {
      if (!problem.contains(kCommand) || problem.contains("do not answer")) {
        continue;
      }
      std::istringstream words(problem.substr(problem.find(kCommand) + kCommand.size()));
      std::vector<std::string> addresses;
      for (std::string word; words >> word && !word.starts_with("--");) {
        addresses.push_back(word);
      }
      cluster.get_report().record_event("declaring replicas lost: {}", problem);
      context.deadline = get_time() + 2 * kPollInterval;
      if (co_await declare_replicas_lost(context, std::move(addresses))) {
        cluster.get_report().increment_counter("operation.declare_lost");
      }
    }
  }
}

}  // namespace caldera::simulation
