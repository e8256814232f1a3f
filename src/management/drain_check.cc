#include "management/drain_check.h"

#include <algorithm>
#include <functional>
#include <set>

#include "chunk/failure_domain_map.h"
#include "management/link_health.h"
#include "management/membership.h"
#include "protocol/cluster_space.h"
#include "protocol/geometry.h"
#include "protocol/node_usage.h"

namespace caldera::management {
namespace {

// A fragment has a checksum in each row, and pads at most one row and one page of its disk.
uint64_t get_max_allocated_bytes(uint64_t stored_bytes, uint64_t fragment_count) {
  return to_raw_bytes(stored_bytes / kBlockSize * kRowSize) + fragment_count * 2 * kRowSize;
}

// Returns the raw bytes of all data at full redundancy, without the garbage that compaction has
// found. A disk that is down or replaced reports no current space, so its fragments are assumed to
// have the mean size of the others.
uint64_t estimate_required_bytes(const proto::Membership& membership,
                                 std::span<const proto::ShardStatistics> shards,
                                 const NodeUsage& usage) {
  uint64_t used_bytes = 0;
  uint64_t fragment_count = 0;
  uint64_t measured_fragment_count = 0;
  for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
    const uint64_t count = usage.get_fragment_count(NodeId(node.info().id()));
    fragment_count += count;
    if (node.info().is_up() && count != 0) {
      measured_fragment_count += count;
      used_bytes += node.info().space().used_bytes();
    }
  }
  uint64_t stored_bytes = 0;
  uint64_t dead_bytes = 0;
  bool has_sources = false;
  for (const proto::ShardStatistics& shard : shards) {
    stored_bytes += shard.stored_bytes();
    dead_bytes += shard.dead_bytes();
    has_sources |= !shard.source_nodes().empty();
  }
  const uint64_t mean_size = used_bytes / std::max<uint64_t>(measured_fragment_count, 1);
  uint64_t allocated_bytes = mean_size * fragment_count;
  if (!has_sources) {  // `used_bytes` includes the fragments that await their deletion.
    allocated_bytes =
        std::min(allocated_bytes, get_max_allocated_bytes(stored_bytes, fragment_count));
  }
  return std::max(allocated_bytes, to_raw_bytes(stored_bytes)) - to_raw_bytes(dead_bytes);
}

class DrainCheck {
 public:
  DrainCheck(const proto::Membership& membership, std::span<const proto::ShardStatistics> shards,
             std::span<const std::string> names)
      : link_test_status_(check_storage_links_tested(membership)),
        nodes_(make_node_list(membership, {})),
        names_(names.begin(), names.end()) {
    const NodeUsage usage(shards);
    required_bytes_ = estimate_required_bytes(membership, shards, usage);
    for (const proto::Membership::StorageNode& node : membership.storage_nodes()) {
      if (node.info().state() == proto::NODE_STATE_ACTIVE) {
        add_active_node(node, usage);
      }
    }
    for (const proto::ShardStatistics& shard : shards) {
      live_bytes_ += to_raw_bytes(shard.stored_bytes() - shard.dead_bytes());
    }
  }

  Status check_hosts() const {
    const size_t host_count =
        make_active_spread(nodes_, [&](const NodeInfo& node) {
          return is_remaining(node) &&
                 (!removes_usable_node_ || (node.is_up && !node.maintenance_end_time));
        }).get_host_count();
    if (removes_active_node_ && host_count < kFragmentCount) {
      return make_error(
          ErrorCode::kConflict,
          "cannot drain: {} hosts with a node that is active{} would remain, and writes need {}",
          host_count, removes_usable_node_ ? ", up and not in maintenance" : "", kFragmentCount);
    }
    return removes_usable_node_ ? check_gateway_links() : Status();
  }

  // A node that is down may return. Its drain must fit once the other nodes have returned too.
  Status check_space() const {
    const uint64_t capacity_bytes =
        (removes_usable_node_ ? usable_hosts_ : remaining_hosts_).compute_balanced_capacity();
    if (needs_space_ && !has_working_space(required_bytes_, capacity_bytes)) {
      return make_error(ErrorCode::kConflict,
                        "cannot drain: the remaining nodes would hold {} bytes, and have space for "
                        "{} in stripes of {} hosts, which leaves too little for writes",
                        required_bytes_, capacity_bytes, kFragmentCount);
    }
    const uint64_t live_limit = compute_live_limit(remaining_capacity_.build());
    if (removes_usable_node_ && live_bytes_ >= live_limit &&
        live_bytes_ < compute_live_limit(active_capacity_.build())) {
      return make_error(ErrorCode::kConflict,
                        "cannot drain: the remaining nodes would hold {} live bytes, and their "
                        "limit is {}, so writes of new data would fail",
                        live_bytes_, live_limit);
    }
    return {};
  }

  // The cluster group also counts the racks, but does not know which hosts and racks are the same.
  Status check_racks() const {
    RETURN_IF_ERROR(check_rack_tolerance([](const NodeInfo&) { return true; }, active_hosts_,
                                         remaining_hosts_));
    // The fragments of a running node can move only to other running nodes.
    return removes_usable_node_
               ? check_rack_tolerance(
                     [&](const NodeInfo& node) { return node.is_up || !is_remaining(node); },
                     running_hosts_, remaining_running_hosts_)
               : Status();
  }

 private:
  bool is_remaining(const NodeInfo& node) const { return !names_.contains(node.name); }

  Status check_rack_tolerance(const std::function<bool(const NodeInfo&)>& is_counted,
                              const HostSpaces& current_hosts,
                              const HostSpaces& remaining_hosts) const {
    if (!make_active_spread(nodes_, is_counted).can_survive_rack_failure()) {
      return {};
    }
    const RackSpread spread = make_active_spread(
        nodes_, [&](const NodeInfo& node) { return is_counted(node) && is_remaining(node); });
    if (const Status status = spread.check_placement(true); !status) {
      return make_error(ErrorCode::kConflict, "cannot drain: afterwards, {}", status.error());
    }
    const uint64_t current_bytes = current_hosts.compute_rack_tolerant_capacity();
    const uint64_t remaining_bytes = remaining_hosts.compute_rack_tolerant_capacity();
    if (needs_space_ && required_bytes_ <= current_bytes && remaining_bytes < current_bytes &&
        !has_working_space(required_bytes_, remaining_bytes)) {
      return make_error(ErrorCode::kConflict,
                        "cannot drain: the remaining nodes would hold {} bytes, and have space for "
                        "{} with at most {} fragments in a rack, so a rack failure would lose data",
                        required_bytes_, remaining_bytes, kParityFragmentCount);
    }
    return {};
  }

  Status check_gateway_links() const {
    RETURN_IF_ERROR(link_test_status_);
    std::vector<NodeInfo> nodes = nodes_;
    for (NodeInfo& node : nodes) {
      node.is_up &=
          node.role != NodeRole::kStorage || (is_remaining(node) && !node.maintenance_end_time);
    }
    for (const StorageLinkFault& fault : list_storage_link_faults(nodes)) {
      if (fault.usable_host_count < kFragmentCount) {
        return make_error(ErrorCode::kConflict,
                          "cannot drain: writes would stall on {}, to which these storage nodes do "
                          "not answer: {}",
                          format_name_list(fault.gateway_names),
                          format_name_list(fault.node_names));
      }
    }
    return {};
  }

  void add_active_node(const proto::Membership::StorageNode& node, const NodeUsage& usage) {
    const proto::StorageNodeInfo& info = node.info();
    const NodeId id(info.id());
    active_hosts_.add_node(info);
    active_capacity_.add_node(info);
    if (info.is_up() || names_.contains(info.name())) {
      running_hosts_.add_node(info);
    }
    if (names_.contains(info.name())) {
      removes_active_node_ = true;
      // Gateways write to a node that reconciles, and to a flapping one if they lack hosts.
      removes_usable_node_ |= info.is_up() || node.is_reconciling() || node.is_flapping();
      needs_space_ |= removes_usable_node_ || usage.get_fragment_count(id) != 0;
      return;
    }
    remaining_hosts_.add_node(info);
    remaining_capacity_.add_node(info);
    if (info.is_up()) {
      remaining_running_hosts_.add_node(info);
    }
    if (is_in_service(info)) {
      usable_hosts_.add_node(info);
    }
  }

  Status link_test_status_;
  std::vector<NodeInfo> nodes_;
  std::set<std::string> names_;
  uint64_t required_bytes_ = 0;
  uint64_t live_bytes_ = 0;  // Raw.
  NominalCapacityBuilder active_capacity_;
  NominalCapacityBuilder remaining_capacity_;
  HostSpaces active_hosts_;
  HostSpaces running_hosts_;  // With all drained ones.
  HostSpaces remaining_running_hosts_;
  HostSpaces remaining_hosts_;
  HostSpaces usable_hosts_;  // The remaining ones that are in service.
  bool removes_active_node_ = false;
  bool removes_usable_node_ = false;
  bool needs_space_ = false;
};

}  // namespace

Status check_drain(const proto::Membership& membership,
                   std::span<const proto::ShardStatistics> shards,
                   std::span<const std::string> names) {
  const DrainCheck check(membership, shards, names);
  RETURN_IF_ERROR(check.check_hosts());
  RETURN_IF_ERROR(check.check_space());
  return check.check_racks();
}

}  // namespace caldera::management
