#pragma once

#include "management/health.h"

namespace caldera::management {

// Sends one ping with a short timeout.
Task<Status> ping_node(Context context, std::string address);

// Returns the addresses of the voters that their leader cannot reach, although they send heartbeats
// and answer this process.
Task<std::set<std::string>> find_cut_replicas(Context context, const ClusterReports& reports);

// Reports the metadata nodes that work, but are slow or lossy, or that a gateway or a leader cannot
// reach.
void assess_metadata_links(const ClusterReports& reports, ClusterStatus& status);

// Fails with kConflict while a running gateway has not tested all of its links to storage nodes.
Status check_storage_links_tested(const proto::Membership& membership);

// Like load_fresh_membership(), but also waits for those tests while the deadline permits.
Task<Result<proto::Membership>> load_membership_with_tested_links(Context context);

// The gateways that cannot reach the same storage nodes.
struct StorageLinkFault {
  std::vector<std::string> gateway_names;
  std::vector<std::string> node_names;
  std::set<NodeId> nodes;
  uint32_t usable_host_count = 0;  // For these gateways.
};

// Considers only the gateways and storage nodes of `nodes` that are up. With `role` kWorker,
// workers replace the gateways.
std::vector<StorageLinkFault> list_storage_link_faults(std::span<const NodeInfo> nodes,
                                                       NodeRole role = NodeRole::kGateway);

// Reports these faults and those of workers, and lowers the tolerated failures to those of the
// worst gateway.
void assess_storage_links(ClusterStatus& status);

}  // namespace caldera::management
