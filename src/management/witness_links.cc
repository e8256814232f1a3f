#include "management/witness_links.h"

#include <map>

#include "management/link_health.h"
#include "management/membership.h"
#include "metadata/recovery/witness_probe.h"

namespace caldera::management {
namespace {

// One probe may fail on a busy node, or on one that has not learned a new address yet.
constexpr int kProbeRoundCount = 3;
constexpr Duration kProbeRoundInterval = 1s;
constexpr Duration kProbeCallTimeout = 1500ms;

using GroupsByAddress = std::map<std::string, ShardId>;

Task<Status> send_probe(Context context, std::string address, ShardId group) {
  CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  proto::GetHistoryStatusRequest request;
  request.set_shard(group.value);
  CO_RETURN_IF_ERROR(co_await context.cluster.get_rpc().call(
      parsed, methods::kProbeWitnesses, request, {},
      {.timeout = kProbeCallTimeout, .lane = rpc::Lane::kControl}));
  co_return Status();
}

// Has no effect for a node that answers no ping, or that lacks the method.
Task<> probe_node(Context context, std::string address, ShardId group, GroupsByAddress& failures,
                  bool& has_success) {
  if (!co_await ping_node(context, address)) {
    co_return;
  }
  const Status status = co_await send_probe(context, address, group);
  has_success |= status.has_value();
  if (has_error(status, ErrorCode::kUnavailable)) {
    failures.emplace(address, group);
  }
}

Task<GroupsByAddress> find_failing_nodes(Context context, GroupsByAddress nodes) {
  std::map<std::string, int> failure_counts;
  for (int round = 1;; ++round) {
    const Instant next_round_time = get_time() + kProbeRoundInterval;
    GroupsByAddress failures;
    bool has_success = false;
    TaskScope probes;
    for (const auto& [address, group] : nodes) {
      probes.spawn(probe_node(context, address, group, failures, has_success));
    }
    co_await probes.join();
    std::erase_if(failures,
                  [&](const auto& failure) { return ++failure_counts[failure.first] < round; });
    // Without any success, the storage nodes have failed, and will count as down.
    if (!has_success || failures.empty()) {
      co_return GroupsByAddress();
    }
    if (round == kProbeRoundCount) {
      co_return failures;
    }
    co_await sleep_until(next_round_time);
  }
}

}  // namespace

Task<> assess_witness_links(Context context, const ClusterReports& reports, ClusterStatus& status) {
  if (status.health == Health::kUnavailable) {
    co_return;
  }
  GroupsByAddress nodes;
  for (const proto::GroupLayout& layout : reports.membership.groups()) {
    for (const std::string& address : layout.replica_addresses()) {
      nodes.try_emplace(address, layout.id());
    }
  }
  std::map<std::string, std::string> names_by_address;
  for (const NodeInfo& node : status.nodes) {
    if (node.role == NodeRole::kMetadata && node.is_up) {
      names_by_address.emplace(node.address, node.name);
    }
  }
  std::erase_if(nodes, [&](const auto& node) { return !names_by_address.contains(node.first); });
  const Instant deadline = std::min(context.deadline, get_time() + context.query_timeout);
  const auto failures = co_await run_until_deadline(find_failing_nodes(context, nodes), deadline);
  if (!failures || failures->empty()) {
    co_return;
  }
  std::vector<std::string> names;
  for (const auto& [address, group] : *failures) {
    names.push_back(names_by_address.at(address));
  }
  add_problem(status, Health::kDegraded,
              fmt::format("These metadata nodes cannot lead a group, because they cannot reach the "
                          "storage nodes: {}. Check the network and the firewall between them.",
                          format_name_list(names)));
  // They still vote, so a group needs only one other replica.
  for (const proto::GroupHealth& group : reports.groups) {
    const uint32_t candidate_count = std::ranges::count_if(group.voters(), [&](const auto& voter) {
      return is_counted_in_quorums(voter) && !failures->contains(voter.address());
    });
    status.tolerated_metadata_failure_count = std::min(
        status.tolerated_metadata_failure_count, subtract_saturating<uint32_t>(candidate_count, 1));
  }
}

}  // namespace caldera::management
