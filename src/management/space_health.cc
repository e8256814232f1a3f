#include "management/space_health.h"

#include "protocol/cluster_space.h"

namespace caldera::management {
namespace {

constexpr std::string_view kAdvice =
    "Start the storage nodes that are down, add storage hosts, or delete snapshots and volumes.";

HostSpaces collect_usable_hosts(const proto::Membership& membership) {
  HostSpaces hosts;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    const proto::StorageNodeInfo& info = node.info();
    if (info.state() == proto::NODE_STATE_ACTIVE && info.is_up()) {
      proto::NodeSpace space = info.space();
      if (space.rejects_writes()) {
        space.set_user_available_bytes(0);
      }
      const HostDomain host = get_host_domain(NodeId(info.id()), info);
      if (info.is_provisional()) {
        hosts.add_provisional_node(host, space);
      } else {
        hosts.add_node(host, space);
      }
    }
  }
  return hosts;
}

}  // namespace

void assess_space(const ClusterReports& reports, ClusterStatus& status) {
  const HostSpaces hosts = collect_usable_hosts(reports.membership);
  if (hosts.get_host_count() < kFragmentCount) {
    return;  // Writes wait for hosts, which is a problem of its own.
  }
  const uint32_t failure_count =
      std::min(status.tolerated_write_failure_count, kParityFragmentCount);
  const ClusterSpace space = hosts.measure_space();
  const ClusterSpace reduced_space = hosts.measure_space(failure_count);
  const uint64_t dead_bytes = to_raw_bytes(status.dead_bytes);
  status.writable_bytes = space.get_writable_bytes();
  status.writable_bytes_after_failures = reduced_space.get_writable_bytes();
  if (status.writable_bytes == 0) {
    add_problem(status, Health::kUnavailable,
                fmt::format("Writes fail with ENOSPC, or wait for nodes that are down: fewer than "
                            "{} storage hosts have free space. {}",
                            kFragmentCount, kAdvice));
  } else if (is_low(space, dead_bytes)) {
    status.warnings.push_back(
        fmt::format("Space is low: {} MiB ({:.0f}%) can still be written before writes fail. {}",
                    status.writable_bytes / kMiB, 100 * space.get_free_fraction(), kAdvice));
  } else if (is_low(reduced_space, dead_bytes)) {
    status.warnings.push_back(
        fmt::format("Space is low if {} storage hosts fail: {} MiB can still be written then. {}",
                    failure_count, status.writable_bytes_after_failures / kMiB, kAdvice));
  }
}

}  // namespace caldera::management
