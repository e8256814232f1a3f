#include "management/space_health.h"

#include "protocol/cluster_space.h"

namespace caldera::management {
namespace {

constexpr std::string_view kAdvice =
    "Start the storage nodes that are down, add storage hosts, or delete snapshots and volumes.";

HostSpaces collect_usable_hosts(const proto::Membership& membership, uint64_t live_bytes) {
  HostSpaces hosts(live_bytes);
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    proto::StorageNodeInfo info = node.info();
    if (info.state() == proto::NODE_STATE_ACTIVE && info.is_up()) {
      if (info.space().rejects_writes()) {
        info.mutable_space()->set_user_available_bytes(0);
      }
      if (info.is_provisional()) {
        hosts.add_provisional_node(info);
      } else {
        hosts.add_node(info);
      }
    }
  }
  return hosts;
}

uint64_t find_live_limit(const proto::Membership& membership) {
  NominalCapacityBuilder builder;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    builder.add_node(node.info());
  }
  return compute_live_limit(builder.build());
}

// Warns of the fewest failures, up to `max_failure_count`, after which the space for repair is low.
void assess_repair_space(const HostSpaces& hosts, uint64_t live_bytes, uint32_t max_failure_count,
                         ClusterStatus& status) {
  std::optional<std::string> warning;
  for (uint32_t count = status.degraded_chunk_count == 0 ? 1 : 0; count <= max_failure_count;
       ++count) {
    const uint64_t capacity_bytes = hosts.compute_balanced_capacity(count);
    const std::string subject =
        count == 0 ? "the storage hosts that are up"
                   : fmt::format("the storage hosts that remain after {} of them {}", count,
                                 count == 1 ? "fails" : "fail");
    const uint64_t percent = 100 * live_bytes / std::max<uint64_t>(capacity_bytes, 1);
    if (!has_repair_space(live_bytes, capacity_bytes)) {
      status.warnings.push_back(fmt::format(
          "No space for repair: the data needs {}% of {}. They cannot rebuild the fragments of the "
          "others, and overwrites get ever slower. {}",
          percent, subject, kAdvice));
      break;
    }
    if (!warning && is_repair_space_low(live_bytes, capacity_bytes)) {
      warning = fmt::format(
          "Space for repair is low: the data needs {}% of {}. Overwrites then slow down. {}",
          percent, subject, kAdvice);
    }
  }
  if (warning) {
    status.warnings.push_back(*std::move(warning));
  }
}

// Warns if the racks are so unequal that they hold much less than their hosts. Returns whether they
// limit the writable bytes, beyond which writes do not fail.
bool assess_rack_space(const HostSpaces& hosts, uint64_t live_bytes, ClusterStatus& status) {
  const auto is_low_in = [&](uint64_t capacity_bytes) {
    return is_low({live_bytes, subtract_saturating(capacity_bytes, live_bytes)}, 0);
  };
  const uint64_t rack_bytes = hosts.compute_rack_tolerant_capacity();
  const uint64_t host_bytes = hosts.compute_balanced_capacity();
  if (rack_bytes == 0 || !has_working_space(rack_bytes, host_bytes) || !is_low_in(rack_bytes)) {
    return false;
  }
  const bool fits_in_racks = hosts.can_keep_rack_limit();
  status.warnings.push_back(fmt::format(
      "Space is low in the smaller racks: the data needs {}% of what fits with {} fragments of a "
      "stripe in a rack. New data {} survive the failure of a larger rack. Start or add storage "
      "hosts in the smaller racks, or delete snapshots and volumes.",
      100 * live_bytes / rack_bytes, kParityFragmentCount,
      fits_in_racks ? "will soon not" : "may not"));
  return fits_in_racks;
}

}  // namespace

void assess_space(const ClusterReports& reports, ClusterStatus& status) {
  uint64_t uncounted_bytes = 0;
  for (const proto::ShardStatistics& shard : reports.shards) {
    uncounted_bytes += shard.uncounted_bytes();
  }
  const HostSpaces hosts = collect_usable_hosts(
      reports.membership,
      compute_min_live_bytes(status.stored_bytes - status.dead_bytes, uncounted_bytes));
  if (hosts.get_host_count() < kFragmentCount) {
    return;  // Writes wait for hosts, which is a problem of its own.
  }
  const uint32_t failure_count =
      std::min(status.tolerated_write_failure_count, kParityFragmentCount);
  const ClusterSpace space = hosts.measure_space();
  const ClusterSpace reduced_space = hosts.measure_space(failure_count);
  const uint64_t dead_bytes = to_raw_bytes(status.dead_bytes);
  const uint64_t live_bytes = to_raw_bytes(status.stored_bytes - status.dead_bytes);
  const uint64_t live_limit = find_live_limit(reports.membership);
  const uint64_t headroom_bytes = to_data_bytes(subtract_saturating(live_limit, live_bytes));
  status.writable_bytes = std::min(space.get_writable_bytes(), headroom_bytes);
  status.writable_bytes_after_failures =
      std::min(reduced_space.get_writable_bytes(), status.writable_bytes);
  const bool is_limited_by_racks = assess_rack_space(hosts, live_bytes, status);
  if (!hosts.has_space_for_stripe()) {
    add_problem(status, Health::kUnavailable,
                fmt::format("Writes fail with ENOSPC, or wait for nodes that are down: fewer than "
                            "{} storage hosts have free space. {}",
                            kFragmentCount, kAdvice));
  } else if (headroom_bytes == 0) {
    add_problem(
        status, Health::kUnavailable,
        fmt::format("Writes fail with ENOSPC, except for overwrites: the remaining space is "
                    "reserved for repair. {}",
                    kAdvice));
  } else if ((!is_limited_by_racks && is_low(space, dead_bytes)) ||
             is_repair_space_low(live_bytes, live_limit)) {
    status.warnings.push_back(fmt::format(
        "Space is low: {} MiB ({:.0f}%) can still be written before writes fail. {}",
        status.writable_bytes / kMiB,
        100.0 * to_raw_bytes(status.writable_bytes) / space.get_total_bytes(), kAdvice));
  } else if (!is_limited_by_racks && is_low(reduced_space, dead_bytes)) {
    status.warnings.push_back(
        fmt::format("Space is low if {} storage hosts fail: {} MiB can still be written then. {}",
                    failure_count, status.writable_bytes_after_failures / kMiB, kAdvice));
  }
  assess_repair_space(hosts, live_bytes, failure_count, status);
}

}  // namespace caldera::management
