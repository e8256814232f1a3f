#pragma once

#include "metadata/cluster/node_registry.h"
#include "protocol/reachability_methods.h"
#include "rpc/client.h"

namespace caldera {

// The handler of methods::kCheckReachability. It uses `registry` only until its first suspension.
// kNotFound: `registry` lacks the node.
Task<Result<proto::CheckReachabilityResponse>> check_reachability(
    const NodeRegistry& registry, rpc::Client& rpc, proto::CheckReachabilityRequest request);

}  // namespace caldera
