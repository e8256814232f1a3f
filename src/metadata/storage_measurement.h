#pragma once

#include "metadata/cluster/node_registry.h"
#include "protocol/activity_methods.h"
#include "rpc/client.h"

namespace caldera {

// The handler of methods::kMeasureStorageNodes. It uses the connections of check_reachability(), so
// it needs no TLS handshake with the nodes that ask this replica for that check. It uses `registry`
// only until its first suspension. kInvalidArgument: the interval or the node count is too large.
Task<Result<proto::StorageNodeMeasurements>> measure_storage_nodes(
    const NodeRegistry& registry, rpc::Client& rpc, proto::MeasureStorageNodesRequest request);

}  // namespace caldera
