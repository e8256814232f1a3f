#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "management/context.h"
#include "protocol/failure_domain.h"

namespace caldera::management {

enum class NodeRole { kStorage, kMetadata, kGateway, kWorker };
enum class NodeState { kActive, kDraining, kRetired };

inline constexpr std::array kAllRoles{NodeRole::kStorage, NodeRole::kMetadata, NodeRole::kGateway,
                                      NodeRole::kWorker};

// Return "storage", "active", and so on.
std::string_view format_node_role(NodeRole role);
std::string_view format_node_state(NodeState state);

// Returns the role that the credentials of such a node have.
Role get_credential_role(NodeRole role);

struct NodeInfo {
  std::string name;
  NodeRole role = NodeRole::kStorage;
  std::string host;     // Empty for gateways and workers.
  std::string rack;     // Empty for gateways and workers.
  std::string address;  // For a gateway, its NBD address. Empty for a worker.
  std::string rpc_address;
  NodeState state = NodeState::kActive;
  bool is_up = false;                  // A storage node must also have reconciled with every shard.
  std::optional<std::string> release;  // Unknown until the node has sent the leader a heartbeat.

  // For a metadata node in a ClusterStatus: it runs, but a leader cannot reach it.
  bool has_cut_link = false;

  // For gateways: the storage nodes that do not answer it.
  std::vector<NodeId> unreachable_nodes;

  // For storage nodes.
  NodeId id;
  HostDomain host_domain;
  bool is_reconciling = false;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  std::optional<WallTime> maintenance_end_time;
};

// Returns the registered nodes by role. A storage node's replaced disks are not listed.
Task<Result<std::vector<NodeInfo>>> list_nodes(Context context);

}  // namespace caldera::management
