#pragma once

#include "protocol/forwarding_methods.h"
#include "raft/group.h"
#include "rpc/client.h"

namespace caldera {

// The handler of methods::kForwardRequest. `group` is this process's replica of the group, or null.
Task<Result<rpc::Reply<proto::ForwardResponse>>> forward_request(
    raft::Group* group, rpc::Client& rpc, rpc::Received<proto::ForwardRequest> request);

}  // namespace caldera
