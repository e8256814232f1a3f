#include "metadata/recovery/cluster_summary.h"

namespace caldera {

proto::ClusterSummary make_cluster_summary(const ClusterState& state) {
  proto::ClusterSummary summary;
  if (!state.is_bootstrapped()) {
    return summary;
  }
  summary.set_cluster_uuid(state.cluster_uuid);
  *summary.add_layouts() = state.cluster_group;
  summary.mutable_layouts()->Add(state.shards.begin(), state.shards.end());
  for (const auto& [key, service] : state.nodes.get_services()) {
    if (service.role() == proto::ServiceHeartbeatRequest::ROLE_METADATA) {
      summary.add_metadata_addresses(service.raft_address());
    }
  }
  for (const auto& [id, record] : state.nodes.get_storage_nodes()) {
    proto::StorageNodeInfo& node = *summary.add_storage_nodes();
    node.set_id(id.value);
    node.set_address(record.registration().address());
    node.set_state(record.state());
  }
  return summary;
}

}  // namespace caldera
