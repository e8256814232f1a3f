// A shard's leader needs the addresses of its witnesses. A metadata node that starts while the
// cluster group is down gets them from the other replicas of its shards.
#pragma once

#include <functional>
#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera {

namespace methods {
// Of one metadata node. The response has only `cluster_uuid` and `storage_nodes`, which may be
// outdated or empty. Release 0.2.0 lacks it.
inline constexpr rpc::Method<proto::Empty, proto::ClusterView> kGetKnownStorageNodes{730};
}  // namespace methods

Task<Result<proto::ClusterView>> list_known_storage_nodes(const ClusterClient& cluster);

// Asks the results of `list_peers` until `cluster` has a view or storage nodes.
Task<> load_storage_nodes_from_peers(ClusterClient& cluster,
                                     std::function<std::vector<Address>()> list_peers);

}  // namespace caldera
