#pragma once

#include "protocol/reachability.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::CheckReachabilityRequest, proto::CheckReachabilityResponse>
    kCheckReachability{411};

}  // namespace caldera::methods
