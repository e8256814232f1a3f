#include "simulation/metadata_operator.h"

#include <sstream>

#include "management/quorum_diagnosis.h"

namespace caldera::simulation {
namespace {

// Only substitute disks fork a history. A restart must not hide any other conflict.
void restart_metadata_nodes(Cluster& cluster, std::string_view problem) {
  const NodeList nodes = cluster.get_nodes(NodeRole::kMetadata);
  if (std::ranges::none_of(nodes, &Node::was_metadata_disk_substituted)) {
    return;
  }
  if (std::ranges::all_of(nodes, [](const Node* node) {
        return node->process.is_running() && !node->process.is_paused();
      })) {
    cluster.get_report().record_event("restarting the metadata nodes: {}", problem);
    cluster.get_report().increment_counter("operation.restart_metadata");
    for (const Node* node : nodes) {
      node->process.restart();
    }
  }
}

bool had_disk_fault(Cluster& cluster, std::string_view address) {
  return std::ranges::any_of(cluster.get_nodes(NodeRole::kMetadata), [&](const Node* node) {
    return format_address(node->process.get_address()) == address &&
           (node->was_disk_damaged || node->was_metadata_disk_substituted);
  });
}

}  // namespace

Task<> run_printed_recovery_steps(Cluster& cluster) {
  constexpr Duration kPollInterval = 5s;
  constexpr std::string_view kCommand = "'caldera metadata declare-lost";
  while (true) {
    co_await sleep_for(kPollInterval);
    if (cluster.has_metadata_substitute()) {
      continue;
    }
    management::Context context = cluster.make_context();
    for (const std::string& problem : co_await diagnose_metadata_groups(context)) {
      if (cluster.has_metadata_substitute()) {
        break;
      }
      if (problem.contains("current disks") && !problem.contains(kCommand)) {
        restart_metadata_nodes(cluster, problem);
        break;
      }
      if (!problem.contains(kCommand) || problem.contains("do not answer")) {
        continue;
      }
      std::istringstream words(problem.substr(problem.find(kCommand) + kCommand.size()));
      std::vector<std::string> addresses;
      for (std::string word; words >> word && !word.starts_with("--");) {
        if (!had_disk_fault(cluster, word)) {
          cluster.get_report().record_violation(
              "declare-lost names {}, which had no disk fault: {}", word, problem);
        }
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
