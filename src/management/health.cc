#include "management/health.h"

#include <algorithm>
#include <map>
#include <set>

#include "management/membership.h"
#include "protocol/geometry.h"

namespace caldera::management {
namespace {

constexpr size_t kMaxListedNameCount = 12;

uint32_t subtract_saturating(uint32_t value, uint32_t amount) {
  return value - std::min(value, amount);
}

void add_problem(ClusterStatus& status, Health health, std::string problem) {
  status.health = std::max(status.health, health);
  status.problems.push_back(std::move(problem));
}

std::string format_name_list(std::span<const std::string> names) {
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  std::string text = fmt::to_string(fmt::join(names.first(listed_count), ", "));
  return listed_count == names.size()
             ? text
             : fmt::format("{} and {} more", text, names.size() - listed_count);
}

void assess_metadata_groups(const ClusterReports& reports, ClusterStatus& status) {
  status.shard_count = reports.shards.size() + reports.unavailable_shards.size();
  status.is_metadata_available = reports.unavailable_shards.empty();
  if (!status.is_metadata_available) {
    add_problem(status, Health::kUnavailable,
                fmt::format("No leader answers for shard {}, so its volumes stall. Start the "
                            "metadata nodes that are down.",
                            fmt::join(reports.unavailable_shards, ", ")));
    return;
  }
  std::optional<uint32_t> tolerated_count;
  for (const proto::GroupHealth& group : reports.groups) {
    const uint32_t spare_count = subtract_saturating(
        std::ranges::count_if(group.voters(), is_counted_in_quorums), group.voters_size() / 2 + 1);
    tolerated_count = std::min(spare_count, tolerated_count.value_or(spare_count));
  }
  status.tolerated_metadata_failure_count = tolerated_count.value_or(0);
}

void assess_nodes(const ClusterReports& reports, ClusterStatus& status) {
  std::set<std::string> flapping_names;
  for (const proto::Membership::StorageNode& node : reports.membership.storage_nodes()) {
    if (node.is_flapping()) {
      flapping_names.insert(node.info().name());
    }
  }
  std::map<std::string, std::vector<std::string>> names_by_problem;
  for (const NodeInfo& node : status.nodes) {
    if (node.is_up || node.state == NodeState::kRetired) {
      continue;
    }
    const bool is_flapping = node.role == NodeRole::kStorage && flapping_names.contains(node.name);
    const std::string_view condition = is_flapping ? "failed repeatedly and are not in use yet"
                                       : node.role == NodeRole::kMetadata
                                           ? "are down or catching up"
                                           : "are down";
    names_by_problem[fmt::format("These {} nodes {}", format_node_role(node.role), condition)]
        .push_back(node.name);
  }
  for (const auto& [problem, names] : names_by_problem) {
    add_problem(status, Health::kDegraded,
                fmt::format("{}: {}.", problem, format_name_list(names)));
  }
}

void assess_storage(ClusterStatus& status) {
  std::set<HostId> usable_hosts;
  for (const NodeInfo& node : status.nodes) {
    if (node.role != NodeRole::kStorage || node.state == NodeState::kRetired) {
      continue;
    }
    status.raw_capacity_bytes += node.capacity_bytes;
    status.raw_used_bytes += node.used_bytes;
    if (node.is_up && node.state == NodeState::kActive) {
      usable_hosts.insert(get_host_id(node.id));
    }
  }
  status.usable_host_count = usable_hosts.size();
  status.tolerated_write_failure_count = subtract_saturating(usable_hosts.size(), kFragmentCount);
  if (usable_hosts.size() < kFragmentCount) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Writes stall: {} storage hosts are usable, and a write needs {}. Start "
                    "or add storage nodes.",
                    usable_hosts.size(), kFragmentCount));
  }
}

void assess_redundancy(const ClusterReports& reports, ClusterStatus& status) {
  uint32_t max_lost_count = 0;
  for (const proto::ShardStatistics& shard : reports.shards) {
    status.degraded_chunk_count += shard.degraded_chunk_count() + shard.degraded_segment_count();
    status.stored_bytes += shard.stored_bytes();
    status.segment_count += shard.segment_count();
    max_lost_count = std::max(max_lost_count, shard.max_lost_fragment_count());
  }
  status.tolerated_data_failure_count = subtract_saturating(kParityFragmentCount, max_lost_count);
  if (max_lost_count > kParityFragmentCount) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Some data cannot be read: only {} of its fragments are usable, and a "
                    "read needs {}. Start the storage nodes that are down.",
                    subtract_saturating(kFragmentCount, max_lost_count), kDataFragmentCount));
  }
  if (status.degraded_chunk_count != 0) {
    add_problem(
        status, Health::kDegraded,
        fmt::format("{} chunks have fewer than {} usable fragments, until their nodes return "
                    "or a worker repairs them.",
                    status.degraded_chunk_count, kFragmentCount));
  }
}

}  // namespace

ClusterStatus assess_health(const ClusterReports& reports) {
  ClusterStatus status{.health = Health::kOk,
                       .volume_count = reports.membership.volume_count(),
                       .nodes = make_node_list(reports.membership, reports.groups)};
  assess_metadata_groups(reports, status);
  assess_storage(status);
  assess_redundancy(reports, status);
  assess_nodes(reports, status);
  return status;
}

}  // namespace caldera::management
