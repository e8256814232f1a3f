// A leader that cannot reach its group's witnesses commits nothing. A node is therefore asked to
// try them before it is given the leadership.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/history.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera {

namespace methods {
// Of one metadata node. kUnavailable: too few of the group's witnesses that count as up answer it.
// Release 0.2.0 lacks it.
inline constexpr rpc::Method<proto::GetHistoryStatusRequest, proto::Empty> kProbeWitnesses{731};
}  // namespace methods

// Returns the newest position of `group` that `node` has stored.
Task<Result<uint64_t>> load_witnessed_position(ClusterClient& cluster, ShardId group, NodeId node);

// The handler of methods::kProbeWitnesses.
Task<Result<proto::Empty>> probe_witnesses(ClusterClient& cluster, ShardId group);

// Asks the metadata node at `address`. True for one that lacks the method.
Task<bool> may_reach_witnesses(ClusterClient& cluster, ShardId group, Address address);

}  // namespace caldera
