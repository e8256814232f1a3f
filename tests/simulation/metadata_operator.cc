#include "simulation/metadata_operator.h"

#include <sstream>

#include "management/recovery/quorum_diagnosis.h"
#include "management/recovery/recovery.h"
#include "management/status.h"

namespace caldera::simulation {
namespace {

constexpr Duration kPollInterval = 5s;
constexpr Duration kRecoveryTimeout = 30s;
constexpr std::string_view kDeclareLostCommand = "'caldera metadata declare-lost";

management::Context make_context(Cluster& cluster, Duration timeout) {
  management::Context context = cluster.make_context();
  context.deadline = get_time() + timeout;
  return context;
}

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

Task<> declare_lost(Cluster& cluster, std::string problem) {
  std::istringstream words(
      problem.substr(problem.find(kDeclareLostCommand) + kDeclareLostCommand.size()));
  std::vector<std::string> addresses;
  for (std::string word; words >> word && !word.starts_with("--");) {
    if (!had_disk_fault(cluster, word)) {
      cluster.get_report().record_violation("declare-lost names {}, which had no disk fault: {}",
                                            word, problem);
    }
    addresses.push_back(word);
  }
  cluster.get_report().record_event("declaring replicas lost: {}", problem);
  if (co_await declare_replicas_lost(make_context(cluster, 2 * kPollInterval), addresses)) {
    cluster.get_report().increment_counter("operation.declare_lost");
  }
}

Task<Status> force_quorum(Cluster& cluster) {
  const management::Context context = make_context(cluster, kRecoveryTimeout);
  std::vector<std::string> addresses;
  for (const Node* node : cluster.get_nodes(NodeRole::kMetadata)) {
    addresses.push_back(format_address(node->process.get_address()));
  }
  management::ReplicaSurvey survey = co_await survey_replicas_at(context, std::move(addresses));
  CO_ASSIGN_OR_RETURN(auto plan, co_await plan_forced_quorum(context, nullptr));
  cluster.get_report().record_event("forcing a quorum: {}", fmt::join(plan.consequences, " "));
  cluster.get_report().increment_counter("operation.force_quorum");
  ForcedQuorum& record = cluster.get_forced_quorums().emplace_back(std::move(survey));
  const Status status = co_await execute_recovery(context, std::move(plan));
  record.is_finished = true;
  co_return status;
}

}  // namespace

Task<> run_printed_recovery_steps(Cluster& cluster, Semaphore& status_lock) {
  while (true) {
    co_await sleep_for(kPollInterval);
    if (cluster.has_metadata_substitute()) {
      continue;
    }
    for (const std::string& problem : co_await diagnose_metadata_groups(cluster.make_context())) {
      if (cluster.has_metadata_substitute()) {
        break;
      }
      if (problem.contains("current disks") && !problem.contains(kDeclareLostCommand)) {
        const Semaphore::Permit permit = co_await status_lock.acquire();
        restart_metadata_nodes(cluster, problem);
        break;
      }
      if (problem.contains(kDeclareLostCommand) && !problem.contains("do not answer")) {
        co_await declare_lost(cluster, problem);
      }
    }
  }
}

Task<Status> run_printed_disaster_recovery(Cluster& cluster, Semaphore& status_lock) {
  // Gives run_printed_recovery_steps() time for a restart, and then for a declaration.
  constexpr int kMinRequestCount = 4;
  for (int request_count = 0;;) {
    co_await sleep_for(kPollInterval);
    Semaphore::Permit permit = co_await status_lock.acquire();
    const management::ClusterStatus status = co_await get_status(cluster.make_context());
    permit.reset();
    const std::string problems = fmt::format("{}", fmt::join(status.problems, " "));
    cluster.get_report().record_event("status: {}", problems);
    request_count = problems.contains("'caldera metadata force-quorum'") ? request_count + 1 : 0;
    Status result;
    if (request_count >= kMinRequestCount) {
      for (Node* node : cluster.get_nodes(NodeRole::kMetadata)) {
        node->was_disk_damaged |= std::exchange(node->was_metadata_disk_substituted, false);
      }
      result = co_await force_quorum(cluster);
    } else if (request_count == 0 && problems.contains("'caldera metadata resume-reclamation'")) {
      result = co_await resume_reclamation(make_context(cluster, kRecoveryTimeout));
    } else if (request_count == 0 && status.tolerated_metadata_failure_count > 0 &&
               !problems.contains("confirm that the metadata is current")) {
      co_return Status();
    }
    if (!result) {
      cluster.get_report().record_event("recovery command failed: {}", result.error());
    }
  }
}

}  // namespace caldera::simulation
