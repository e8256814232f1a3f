// How a registry that was restored from an old state catches up with the disks and the shards.
#include "metadata/cluster/node_registry.h"

namespace caldera {

void NodeRegistry::skip_host_ids(uint32_t count) {
  const HostId last_used = nodes_.empty() ? HostId() : get_host_id(nodes_.rbegin()->first);
  last_skipped_host_ = std::max(last_skipped_host_, last_used) + count;
}

void NodeRegistry::adopt_stored_node(const proto::RegisterStorageNodeRequest& request) {
  if (request.stored_node() != 0 && !nodes_.contains(NodeId(request.stored_node()))) {
    proto::StorageNodeRecord record;
    record.set_id(request.stored_node());
    *record.mutable_registration() = request;
    record.set_is_replaced(true);
    restore_storage_node(record);
  }
}

void NodeRegistry::resume_retirement(NodeId node) {
  if (const auto entry = nodes_.find(node);
      entry != nodes_.end() && entry->second.state() != proto::NODE_STATE_RETIRED) {
    entry->second.set_state(proto::NODE_STATE_DRAINING);
    entry->second.set_is_retiring(true);
  }
}

void NodeRegistry::repeat_retirements() {
  for (auto& [id, record] : nodes_) {
    record.clear_retired_shard_count();
  }
}

}  // namespace caldera
