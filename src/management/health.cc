#include "management/health.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/units.h"
#include "management/link_health.h"
#include "management/membership.h"
#include "management/recovery/history_status.h"
#include "management/space_health.h"
#include "management/storage_health.h"
#include "protocol/geometry.h"

namespace caldera::management {
namespace {

constexpr size_t kMaxListedNameCount = 12;

void assess_metadata_groups(const ClusterReports& reports, ClusterStatus& status) {
  status.shard_count = reports.shards.size() + reports.unavailable_shards.size() -
                       reports.membership.removed_shards_size();
  status.is_metadata_available = reports.unavailable_shards.empty();
  if (!status.is_metadata_available) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format(
            "No leader answers for shard {}, so its volumes stall.{}",
            fmt::join(reports.unavailable_shards, ", "),
            reports.metadata_problems.empty()
                ? " Start the metadata nodes that are down. If all run, use a longer --timeout."
                : ""));
    std::ranges::copy(reports.metadata_problems, std::back_inserter(status.problems));
    return;
  }
  std::optional<uint32_t> tolerated_count;
  for (const proto::GroupHealth& group : reports.groups) {
    const uint32_t spare_count = subtract_saturating<uint32_t>(
        std::ranges::count_if(group.voters(), is_counted_in_quorums), group.voters_size() / 2 + 1);
    tolerated_count = std::min(spare_count, tolerated_count.value_or(spare_count));
  }
  status.tolerated_metadata_failure_count = tolerated_count.value_or(0);
}

std::string_view get_advice_for_down_nodes(NodeRole role) {
  constexpr std::array kAdvice{
      "Start them, or drain and remove those that will not return",
      "Start them; a node that has just started needs no action",
      "Start them, or move their volumes with 'caldera volume attach --force'",
      "Start them, or forget them with 'caldera node remove'"};
  return kAdvice.at(std::to_underlying(role));
}

// Names the racks whose storage nodes are all down, because these likely share one cause.
void assess_racks(ClusterStatus& status) {
  std::map<std::string, std::vector<bool>> liveness_by_rack;
  for (const NodeInfo& node : status.nodes) {
    if (node.role == NodeRole::kStorage && node.state != NodeState::kRetired) {
      liveness_by_rack[node.rack].push_back(node.is_up || node.is_reconciling ||
                                            node.maintenance_end_time);
    }
  }
  std::vector<std::string> names;
  for (const auto& [rack, liveness] : liveness_by_rack) {
    if (liveness.size() > 1 && std::ranges::count(liveness, true) == 0) {
      names.push_back(rack);
    }
  }
  if (!names.empty()) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("All storage nodes of these racks are down: {}. Check their power and network.",
                    format_name_list(names)));
  }
}

void assess_nodes(const ClusterReports& reports, ClusterStatus& status) {
  std::set<std::string> flapping_names;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    if (node.is_flapping()) {
      flapping_names.insert(node.info().name());
    }
  }
  // By condition and advice.
  std::map<std::pair<std::string, std::string_view>, std::vector<std::string>> names_by_problem;
  for (const NodeInfo& node : status.nodes) {
    if (node.is_up || node.has_cut_link || node.state == NodeState::kRetired) {
      continue;
    }
    if (node.is_reconciling) {
      names_by_problem
          [{"These storage nodes count as down until they have compared their disks "
            "with every shard",
            "If this lasts while all shards serve, check their network to the metadata nodes"}]
              .push_back(node.name);
      continue;
    }
    if (node.maintenance_end_time && node.role == NodeRole::kStorage) {
      names_by_problem[{"These storage nodes are down for maintenance",
                        "Their repair is deferred until it ends"}]
          .push_back(node.name);
      continue;
    }
    const bool is_flapping = node.role == NodeRole::kStorage && flapping_names.contains(node.name);
    const std::string_view condition = is_flapping ? "failed repeatedly and are not in use yet"
                                       : node.role == NodeRole::kMetadata
                                           ? "are down or catching up"
                                           : "are down";
    names_by_problem[{fmt::format("These {} nodes {}", format_node_role(node.role), condition),
                      is_flapping ? "Check their logs and network"
                                  : get_advice_for_down_nodes(node.role)}]
        .push_back(node.name);
  }
  for (const auto& [problem, names] : names_by_problem) {
    add_problem(status, Health::kDegraded,
                fmt::format("{}: {}. {}.", problem.first, format_name_list(names), problem.second));
  }
}

void assess_storage(ClusterStatus& status) {
  for (const NodeInfo& node : status.nodes) {
    if (node.role != NodeRole::kStorage || node.state == NodeState::kRetired) {
      continue;
    }
    status.raw_capacity_bytes += node.capacity_bytes;
    status.raw_used_bytes += node.used_bytes;
  }
  status.usable_host_count = make_active_spread(status.nodes, &NodeInfo::is_up).get_host_count();
  status.tolerated_write_failure_count =
      subtract_saturating(status.usable_host_count, kFragmentCount);
  if (status.usable_host_count < kFragmentCount) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Writes stall: {} storage hosts are usable, and a write needs {}. Start "
                    "or add storage nodes.",
                    status.usable_host_count, kFragmentCount));
  }
}

void assess_redundancy(const ClusterReports& reports, ClusterStatus& status) {
  uint32_t max_lost_count = 0;
  uint64_t lost_object_count = 0;
  for (const proto::ShardStatistics& shard : reports.shards) {
    status.degraded_chunk_count += shard.degraded_chunk_count() + shard.degraded_segment_count();
    status.stored_bytes += shard.stored_bytes();
    status.dead_bytes += shard.dead_bytes();
    status.tail_entry_count += shard.tail_entry_count();
    status.segment_count += shard.segment_count();
    lost_object_count += shard.lost_object_count();
    max_lost_count = std::max(max_lost_count, shard.max_lost_fragment_count());
  }
  status.tolerated_data_failure_count =
      reports.unavailable_shards.empty() ? subtract_saturating(kParityFragmentCount, max_lost_count)
                                         : 0;
  const bool is_storage_node_down = std::ranges::any_of(status.nodes, [](const NodeInfo& node) {
    return node.role == NodeRole::kStorage && node.state != NodeState::kRetired && !node.is_up;
  });
  if (lost_object_count != 0) {
    status.tolerated_data_failure_count = 0;
    add_problem(
        status, Health::kUnavailable,
        fmt::format(
            "Data is lost{}: {} chunks have blocks with fewer than {} intact cells. Run "
            "'caldera check' to list the affected volumes, snapshots and byte ranges. "
            "A drain or a flattening that needs these blocks waits until the loss is cleared.",
            is_storage_node_down ? ", unless a storage node that is down returns" : "",
            lost_object_count, kDataFragmentCount));
  } else if (max_lost_count > kParityFragmentCount && !is_storage_node_down) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Data may be lost: a chunk has {} damaged or missing fragments, and no worker "
                    "has repaired it yet. Run 'caldera check' to list any unreadable byte ranges.",
                    max_lost_count));
  }
  if (max_lost_count > kParityFragmentCount && is_storage_node_down) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Some data cannot be read: only {} of its fragments are usable, and a "
                    "read needs {}. Start the storage nodes that are down.",
                    subtract_saturating(kFragmentCount, max_lost_count), kDataFragmentCount));
  }
  if (max_lost_count == kParityFragmentCount) {
    status.warnings.emplace_back(
        "Some data is unreadable if one more storage host fails. Stop no node until it is "
        "repaired.");
  }
  if (status.degraded_chunk_count != 0) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("{} chunks have fewer than {} usable fragments, until their nodes return "
                    "or a worker repairs them.",
                    status.degraded_chunk_count, kFragmentCount));
  }
}

bool has_running_node(const ClusterStatus& status, NodeRole role) {
  return std::ranges::any_of(status.nodes,
                             [&](const NodeInfo& node) { return node.role == role && node.is_up; });
}

void add_warnings(ClusterStatus& status) {
  if (status.usable_host_count == kFragmentCount) {
    status.warnings.emplace_back(
        "Writes stall if one more storage host fails. Start or add storage nodes.");
  }
  if (status.is_metadata_available && status.tolerated_metadata_failure_count == 0) {
    status.warnings.emplace_back(
        "Volumes stall if one more metadata node fails. Start or add metadata nodes.");
  }
  if (!has_running_node(status, NodeRole::kWorker)) {
    status.warnings.emplace_back(
        "No worker runs, so nothing is repaired or compacted. Start a worker.");
  }
}

}  // namespace

void add_problem(ClusterStatus& status, Health health, std::string problem) {
  status.health = std::max(status.health, health);
  status.problems.push_back(std::move(problem));
}

void assess_gateways(const ClusterReports& reports, ClusterStatus& status) {
  constexpr const char* kText = "No gateway runs, so no volume is served. Start a gateway.";
  if (has_running_node(status, NodeRole::kGateway)) {
    return;
  }
  // A new cluster has no gateway yet, and a new leader may not have heard from one that runs.
  if (std::ranges::count(status.nodes, NodeRole::kGateway, &NodeInfo::role) == 0 ||
      !reports.membership.is_confirmed()) {
    status.warnings.emplace_back(kText);
  } else {
    add_problem(status, Health::kUnavailable, kText);
  }
}

std::string format_name_list(std::span<const std::string> names) {
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  std::string text = fmt::to_string(fmt::join(names.first(listed_count), ", "));
  return listed_count == names.size()
             ? text
             : fmt::format("{} and {} more", text, names.size() - listed_count);
}

ClusterStatus assess_health(const ClusterReports& reports) {
  ClusterStatus status{.health = Health::kOk,
                       .volume_count = reports.membership.volume_count(),
                       .nodes = make_node_list(reports.membership, reports.groups)};
  assess_histories(reports.histories, status);
  assess_metadata_groups(reports, status);
  assess_storage(status);
  assess_redundancy(reports, status);
  assess_space(reports, status);
  assess_failure_domains(reports, status);
  assess_replaced_disks(reports, status);
  assess_drains(reports, status);
  assess_racks(status);
  assess_metadata_links(reports, status);
  assess_nodes(reports, status);
  assess_storage_links(status);
  if (status.health == Health::kOk && !reports.membership.is_confirmed()) {
    add_problem(status, Health::kDegraded,
                "A new metadata leader has not heard from every node yet. No action is needed.");
  }
  add_warnings(status);
  // Old or blank metadata disks say nothing about the data that the cluster really holds.
  if (std::ranges::any_of(reports.histories, [](const proto::HistoryStatus& history) {
        return history.state() != proto::HistoryStatus::STATE_CURRENT;
      })) {
    status.tolerated_data_failure_count = 0;
  }
  return status;
}

}  // namespace caldera::management
