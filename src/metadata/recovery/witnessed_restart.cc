#include "metadata/recovery/witnessed_restart.h"

#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/log.h"
#include "metadata/recovery/witnesses.h"
#include "metadata/shard/shard_state_machine.h"
#include "protocol/history_methods.h"

namespace caldera {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kQueryTimeout = 2s;
constexpr size_t kMaxListedNodeCount = 12;

struct Witness {
  NodeId node;
  std::string name;
  std::string address;
  std::optional<uint64_t> position;  // Absent unless it has answered.
};

// Any storage node may have stood in for a fixed witness, so all that are not retired are asked.
struct WitnessSurvey {
  std::string cluster_uuid;
  std::vector<Witness> witnesses;
};

WitnessSurvey make_survey(const ClusterState& state) {
  WitnessSurvey survey{.cluster_uuid = state.cluster_uuid};
  for (const auto& [id, node] : state.nodes.get_storage_nodes()) {
    if (node.state() != proto::NODE_STATE_RETIRED) {
      survey.witnesses.emplace_back(id, node.registration().name(), node.registration().address());
    }
  }
  return survey;
}

WitnessSurvey make_survey(const ClusterClient& cluster) {
  WitnessSurvey survey{.cluster_uuid = cluster.get_cluster_uuid()};
  for (const auto& [id, node] : cluster.get_storage_nodes()) {
    if (node.info.state() != proto::NODE_STATE_RETIRED) {
      survey.witnesses.emplace_back(id, node.info.name(), node.info.address());
    }
  }
  return survey;
}

// The cluster group has no view without a leader, so this call names an address.
Task<> load_position(rpc::Client& rpc, proto::ClaimHistoryRequest request, Witness& witness) {
  const Result<Address> address = parse_address(witness.address);
  if (!address) {
    co_return;
  }
  request.set_node(witness.node.value);
  if (const auto response =
          co_await rpc.call(*address, methods::kClaimHistory, request, {},
                            {.timeout = kQueryTimeout, .lane = rpc::Lane::kBulk})) {
    witness.position = response->body.known_position();
  }
}

// Returns `history` as it would be after the whole log of `group`. The stored commit index lags.
History predict_history(ShardId id, const raft::Group& group, History history) {
  group.visit_unapplied_commands([&](uint64_t index, std::string_view command) {
    history.advance_to_index(index);
    if (const std::optional<proto::ChangeHistoryRequest> change =
            id == ShardId() ? find_cluster_history_change(command)
                            : find_shard_history_change(command)) {
      history.apply_change(*change);
    }
  });
  return history;
}

// Each acknowledged change is on kMinInformedWitnessCount hosts, or on every replica. Returns an
// empty string if `witnesses` prove that `history` has all of them.
std::string find_obstacle(const History& history, const std::vector<Witness>& witnesses) {
  static_assert(kMaxSilentWitnessCount < kMinInformedWitnessCount);
  std::set<HostId> silent_hosts;
  std::set<std::string> silent_names;
  bool is_group_known = false;
  for (const Witness& witness : witnesses) {
    if (!witness.position) {
      silent_hosts.insert(get_host_id(witness.node));
      silent_names.insert(witness.name);
    } else if (!history.includes_position(*witness.position)) {
      return "storage nodes have seen a change that the running replicas lack, so one of these is "
             "on an old copy of its disk";
    }
    is_group_known |= witness.position.value_or(0) != 0;
  }
  if (silent_hosts.size() > kMaxSilentWitnessCount) {
    return fmt::format(
        "{} storage hosts do not answer ({}{}), and at most {} may be absent", silent_hosts.size(),
        fmt::join(silent_names | std::views::take(kMaxListedNodeCount), ", "),
        silent_names.size() > kMaxListedNodeCount ? ", ..." : "", kMaxSilentWitnessCount);
  }
  return is_group_known ? "" : "no storage node has stored a position of this group";
}

// Returns the obstacle, or an empty string if there is none or it is not this group's.
Task<std::string> attempt_restart(const RestartContext& context, ShardId id, raft::Group& group,
                                  raft::Candidacy candidacy) {
  const History history = predict_history(id, group, context.get_history(id));
  // An earlier leader may acknowledge a change that is neither witnessed nor on every replica.
  if (group.get_format_version() < kFormatVersion4) {
    co_return fmt::format("that needs format version {}", kFormatVersion4);
  }
  if (history.is_reconciling() || group.get_state_machine().is_provisional()) {
    co_return "it has not served since it was formed or recovered";
  }
  if (id != ShardId() && !co_await context.cluster.refresh_view(get_time() + kQueryTimeout)) {
    co_return "";
  }
  WitnessSurvey survey = id == ShardId() ? make_survey(context.cluster_machine.get_state())
                                         : make_survey(context.cluster);
  proto::ClaimHistoryRequest request;
  request.mutable_claim()->set_cluster_uuid(survey.cluster_uuid);
  request.mutable_claim()->set_group(id.value);
  TaskScope queries;
  for (Witness& witness : survey.witnesses) {
    queries.spawn(load_position(context.cluster.get_rpc(), request, witness));
  }
  co_await queries.join();
  const std::string obstacle = find_obstacle(history, survey.witnesses);
  if (obstacle.empty() && group.permit_recovery(candidacy)) {
    log_warning("restarting without absent replicas",
                {{"group", id},
                 {"position", history.get_position()},
                 {"replica_count", candidacy.boot_nonces.size()}});
  }
  co_return obstacle;
}

// Runs from the first candidacy of this replica until its group has a leader.
Task<> restart_group(const RestartContext& context, ShardId id, raft::Group& group,
                     std::set<ShardId>& waiting_groups) {
  const Instant start_time = get_time() + context.delay;
  while (group.find_leader().empty()) {
    const std::optional<raft::Candidacy> candidacy = group.find_candidacy();
    std::optional<std::string> obstacle;
    if (candidacy && get_time() >= start_time) {
      obstacle = co_await attempt_restart(context, id, group, *candidacy);
    } else if (candidacy) {
      obstacle = "";
    }
    group.set_restart_obstacle(std::move(obstacle));
    co_await sleep_for(kPollInterval);
  }
  group.set_restart_obstacle(std::nullopt);
  waiting_groups.erase(id);
}

}  // namespace

Task<> run_witnessed_restarts(RestartContext context) {
  std::set<ShardId> waiting_groups;
  TaskScope restarts;
  while (true) {
    for (const auto& [id, group] : context.list_groups()) {
      if (group->find_candidacy() && waiting_groups.insert(id).second) {
        restarts.spawn(restart_group(context, id, *group, waiting_groups));
      }
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace caldera
