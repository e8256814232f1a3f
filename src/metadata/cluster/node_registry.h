#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/format_version.h"
#include "base/result.h"
#include "metadata/cluster/cluster_state.pb.h"
#include "metadata/cluster/stop_permits.h"
#include "protocol/identifiers.h"
#include "protocol/rack_spread.h"

namespace caldera {

using ServiceKey = std::pair<proto::ServiceHeartbeatRequest::Role, std::string>;

inline ServiceKey get_service_key(const proto::ServiceHeartbeatRequest& service) {
  return {service.role(), service.name()};
}

// The replicated part of the membership. A failed call changes nothing.
class NodeRegistry {
 public:
  using NameList = google::protobuf::RepeatedPtrField<std::string>;

  // Includes retired and replaced nodes, because maps may still name them.
  const std::map<NodeId, proto::StorageNodeRecord>& get_storage_nodes() const { return nodes_; }
  const std::map<ServiceKey, proto::ServiceHeartbeatRequest>& get_services() const {
    return services_;
  }

  // The end times by name, in seconds since 1970. They may be in the past.
  // A permit applies to all names that have registered with the same Raft address.
  std::map<std::string, int64_t> get_metadata_maintenance() const;

  // By the name that the request had.
  const std::map<std::string, StopPermits>& get_metadata_permits() const {
    return metadata_permits_;
  }
  void restore_metadata_permit(const std::string& name, uint64_t permit_id, int64_t end_time) {
    metadata_permits_[name][permit_id] = end_time;
  }

  // Adds the other names that have registered with the Raft address of a node in `names`.
  void add_metadata_aliases(NameList& names) const;

  // Returns the node that has `name` now, or nullptr.
  const proto::StorageNodeRecord* find_storage_node(const std::string& name) const;

  // Returns the newest node of a disk, or nullptr.
  const proto::StorageNodeRecord* find_disk(const std::string& disk_uuid) const;

  // Returns the replaced disks that an operator gives up with `node`: those that had its name, and
  // those of its host whose name has left that host. A replaced `node` has none.
  std::vector<NodeId> list_previous_disks(const proto::StorageNodeRecord& node) const;

  // Follows the contract of RegisterStorageNodeRequest, except for the nodes' liveness.
  Status register_storage_node(const proto::RegisterStorageNodeRequest& request,
                               FormatVersion version = kNewestFormatVersion);

  // Whether `request` would take its name from another disk. Either one may be the interim disk.
  // `stored_node` is the identifier that both the disk and this registry have for it, or 0.
  bool replaces_disk(const proto::RegisterStorageNodeRequest& request, NodeId stored_node) const;

  // Applies validate_domain_name() to the host and the rack, unless a node already has them.
  Status validate_new_domains(const proto::RegisterStorageNodeRequest& request) const;

  // Follows the contract of AssumedNodes, for a request with `names`.
  Status check_assumed_nodes(const proto::AssumedNodes& assumed, const NameList& names) const;

  // These follow the contracts of their requests, except for the nodes' liveness.
  Status start_drain(const proto::DrainNodesRequest& request);
  Status cancel_drain(const proto::CancelDrainRequest& request);
  Status remove_nodes(const proto::RemoveNodesRequest& request);
  Status set_maintenance(const proto::ClusterCommand::SetMaintenance& command,
                         FormatVersion version = kNewestFormatVersion);
  void set_rebalancing(bool is_running);
  void set_substitution_time(const proto::ClusterCommand::SetSubstitutionTime& command,
                             FormatVersion version);

  void begin_retirement(const proto::ClusterCommand::BeginRetirement& command,
                        FormatVersion version = kNewestFormatVersion);

  // Records that shards 1 to `shard_count` have retired `node`. A draining node becomes retired
  // only if that is all `total_shard_count` shards.
  void record_retirement(NodeId node, uint32_t shard_count, uint32_t total_shard_count);

  // Gives no new disk a HostId that is in use, or one of the next `count`: disks that the registry
  // has forgotten may have identifiers there.
  void skip_host_ids(uint32_t count);
  HostId get_last_skipped_host() const { return last_skipped_host_; }
  void restore_last_skipped_host(HostId host) { last_skipped_host_ = host; }

  // Drains `node` irrevocably, because some shard has retired it.
  void resume_retirement(NodeId node);

  // Makes all shards retire the retired nodes again.
  void repeat_retirements();

  Status register_service(const proto::ServiceHeartbeatRequest& request);

  void restore_storage_node(const proto::StorageNodeRecord& record);

 private:
  // Adds a node that the registry has forgotten, as a replaced one, which may then return.
  void adopt_stored_node(const proto::RegisterStorageNodeRequest& request);

  // Returns the permits of the node that has the name of `request`, and those that all nodes of its
  // host have, or with kRackPermitFlag all nodes of its rack.
  StopPermits collect_inherited_permits(const proto::RegisterStorageNodeRequest& request) const;

  Status check_metadata_maintenance(const proto::ClusterCommand::SetMaintenance& command,
                                    FormatVersion version) const;

  Result<std::set<NodeId>> find_node_ids(const NameList& names) const;
  RackSpread get_active_spread(const std::set<NodeId>& excluded) const;
  HostId choose_host_id(const std::string& host_name) const;
  Result<NodeId> allocate_node_id(HostId host) const;

  std::map<NodeId, proto::StorageNodeRecord> nodes_;
  std::map<ServiceKey, proto::ServiceHeartbeatRequest> services_;
  std::map<std::string, StopPermits> metadata_permits_;
  HostId last_skipped_host_;

  // Derived from `nodes_`.
  std::map<std::string, NodeId> current_nodes_by_name_;
  std::map<std::string, NodeId> newest_nodes_by_disk_;
};

}  // namespace caldera
