#include "metadata/cluster/disk_substitution.h"

#include "metadata/cluster/node_retirement.h"

namespace caldera {

bool is_file_copy(const NodeRegistry& registry, const proto::RegisterStorageNodeRequest& request) {
  const proto::StorageNodeRecord* const known = registry.find_disk(request.disk_uuid());
  return known != nullptr && known->registration().file_id() != 0 && request.file_id() != 0 &&
         known->registration().file_id() != request.file_id();
}

Task<bool> is_returning_original(ClusterContext context,
                                 proto::RegisterStorageNodeRequest request) {
  const auto* const known = context.get_state().nodes.find_disk(request.disk_uuid());
  if (known == nullptr || !known->is_replaced() || known->state() == proto::NODE_STATE_RETIRED ||
      known->registration().name() != request.name()) {
    co_return false;
  }
  const NodeId disk(known->id());
  const Result<NodeUsage> usage = co_await load_node_usage(context, /*ignores_sources=*/true);
  if (!usage) {
    co_return false;
  }
  uint64_t other_fragment_count = 0;
  for (const auto& [id, record] : context.get_state().nodes.get_storage_nodes()) {
    if (id != disk && record.registration().name() == request.name()) {
      other_fragment_count += usage->get_fragment_count(id);
    }
  }
  co_return other_fragment_count < usage->get_fragment_count(disk);
}

}  // namespace caldera
