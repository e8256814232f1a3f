#include "management/recovery/history_status.h"

#include <set>

#include "management/health.h"
#include "management/queries.h"
#include "protocol/group_layout.h"
#include "protocol/history_methods.h"

namespace caldera::management {
namespace {

using HistoryStatus = proto::HistoryStatus;

constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kPollInterval = 50ms;

std::string describe_rollback(const HistoryStatus& history, const ClusterStatus& status) {
  const auto node = std::ranges::find(status.nodes, NodeId(history.witness()), &NodeInfo::id);
  const std::string evidence =
      history.witness_gateway().empty()
          ? fmt::format(
                "storage node {} has seen a state that the metadata disks lack (group {}, position "
                "{})",
                node != status.nodes.end() ? node->name : std::to_string(history.witness()),
                history.group(), history.witness_position())
          : fmt::format("gateway {} has seen a state that the metadata disks lack (group {})",
                        history.witness_gateway(), history.group());
  return fmt::format(
      "The metadata was rolled back: {}. Volumes stall, and nothing is deleted. Start the metadata "
      "nodes on "
      "their current disks. Only if those are lost, accept the rollback with 'caldera metadata "
      "force-quorum'.",
      evidence);
}

std::string describe_awaited_witnesses(const std::vector<HistoryStatus>& histories) {
  std::set<std::string> names;
  for (const HistoryStatus& history : histories) {
    names.insert(history.awaited_witnesses().begin(), history.awaited_witnesses().end());
  }
  if (names.empty()) {
    return "Start the storage nodes.";
  }
  return fmt::format(
      "Start the storage nodes {}. Only if they are lost, run 'caldera metadata force-quorum'.",
      format_name_list(std::vector(names.begin(), names.end())));
}

bool may_be_new_cluster(const HistoryStatus& history) {
  return history.awaits_formation() && history.foreign_nodes().empty();
}

void assess_states(const std::vector<HistoryStatus>& histories, ClusterStatus& status) {
  const auto has_state = [&](HistoryStatus::State state) {
    return std::ranges::count(histories, state, &HistoryStatus::state) != 0;
  };
  const auto rolled_back =
      std::ranges::find(histories, HistoryStatus::STATE_ROLLED_BACK, &HistoryStatus::state);
  if (rolled_back != histories.end()) {
    add_problem(status, Health::kUnavailable, describe_rollback(*rolled_back, status));
  } else if (std::ranges::any_of(histories, may_be_new_cluster)) {
    add_problem(status, Health::kUnavailable,
                "The metadata disks are blank. Start the nodes on their own disks, or restore a "
                "backup with 'caldera metadata restore FILE'. Only if this is a new cluster, run "
                "'caldera cluster form'.");
  } else if (has_state(HistoryStatus::STATE_AWAITING_WITNESSES)) {
    add_problem(status, Health::kUnavailable,
                "Volumes stall until enough storage hosts confirm that the metadata is current. " +
                    describe_awaited_witnesses(histories));
  } else if (has_state(HistoryStatus::STATE_AWAITING_GROUPS)) {
    add_problem(status, Health::kUnavailable,
                "Volumes stall until all groups confirm that the metadata is current.");
  }
}

void assess_foreign_nodes(const HistoryStatus& history, ClusterStatus& status) {
  const std::vector names(history.foreign_nodes().begin(), history.foreign_nodes().end());
  if (!names.empty()) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("These storage nodes belong to another cluster, and keep their data: {}. If "
                    "the metadata nodes started on blank disks, start them on their own disks, or "
                    "restore a backup with 'caldera metadata restore FILE'. Otherwise stop these "
                    "storage nodes.",
                    format_name_list(names)));
  }
}

}  // namespace

Task<Result<HistoryStatus>> load_history_status(Context context, proto::GroupLayout layout) {
  CO_ASSIGN_OR_RETURN(const auto replicas, parse_addresses(layout.replica_addresses()));
  proto::GetHistoryStatusRequest request;
  request.set_shard(layout.id());
  const Instant deadline =
      std::min(get_time() + kConfirmationTimeout, context.deadline - kConfirmationTimeout);
  while (true) {
    auto history = co_await query_group(context, ShardId(layout.id()), replicas,
                                        methods::kGetHistoryStatus, request);
    if (!history ||
        (history->state() >= HistoryStatus::STATE_CURRENT && !history->has_lagging_witnesses()) ||
        get_time() >= deadline) {
      co_return history;
    }
    co_await sleep_for(kPollInterval);
  }
}

void assess_histories(const std::vector<HistoryStatus>& histories, ClusterStatus& status) {
  assess_states(histories, status);
  status.has_unconfirmed_history =
      std::ranges::none_of(histories, may_be_new_cluster) &&
      !std::ranges::all_of(histories, [](const HistoryStatus& history) {
        return history.state() == HistoryStatus::STATE_CURRENT;
      });
  for (const HistoryStatus& history : histories) {
    assess_foreign_nodes(history, status);
    if (history.has_lagging_witnesses()) {
      add_problem(
          status, history.group() == 0 ? Health::kDegraded : Health::kUnavailable,
          fmt::format("The leader of metadata group {} cannot store its position on the storage "
                      "nodes. Check the network between the metadata nodes and the storage nodes.",
                      history.group()));
    }
  }
  const auto has_phase = [&](proto::RecoveryPhase phase) {
    return std::ranges::count(histories, phase, &HistoryStatus::phase) != 0;
  };
  if (has_phase(proto::RECOVERY_PHASE_RECONCILING)) {
    add_problem(status, Health::kUnavailable,
                "A recovery of the metadata is unfinished. If its command has failed, repeat the "
                "restore, or 'caldera metadata force-quorum'.");
  } else if (has_phase(proto::RECOVERY_PHASE_SUSPENDED)) {
    add_problem(status, Health::kDegraded,
                "Reclamation is suspended after a recovery of the metadata, so no space is freed. "
                "Look for lost data with 'caldera check', and then run 'caldera metadata "
                "resume-reclamation'.");
  }
}

}  // namespace caldera::management
