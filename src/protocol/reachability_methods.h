#pragma once

#include "base/units.h"
#include "protocol/identifiers.h"
#include "protocol/reachability.pb.h"
#include "rpc/method.h"

namespace caldera {

// No node has this identifier. In `unreachable_nodes` of a heartbeat, it marks a complete list: the
// sender has tested its link to every storage node since its start, except for the nodes that
// follow the marker. Those were down.
inline constexpr uint32_t kCompleteLinkReportMarker = 0;

// Of CheckReachabilityRequest::padding. It is above a jumbo frame.
inline constexpr size_t kReachabilityPaddingSize = 10 * kKiB;

// Returns which replica of the cluster group checks `node`, and so keeps a connection to it.
inline size_t get_checking_replica_index(NodeId node, size_t replica_count) {
  return get_host_id(node).value % replica_count;
}

}  // namespace caldera

namespace caldera::methods {

inline constexpr rpc::Method<proto::CheckReachabilityRequest, proto::CheckReachabilityResponse>
    kCheckReachability{411};

}  // namespace caldera::methods
