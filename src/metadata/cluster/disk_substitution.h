// Classifies a known disk that registers again. See "Retained sources" in docs/architecture.md.
#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Whether the disk of `request` is in another file than at its previous registration.
bool is_file_copy(const NodeRegistry& registry, const proto::RegisterStorageNodeRequest& request);

// Whether the disk of `request` takes its name back before its successors have superseded it: it
// has more referenced fragments than all of them together. False if a shard does not answer.
Task<bool> is_returning_original(ClusterContext context, proto::RegisterStorageNodeRequest request);

}  // namespace caldera
