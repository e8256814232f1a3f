#pragma once

#include "base/units.h"
#include "protocol/reachability.pb.h"
#include "rpc/method.h"

namespace caldera {

// Of CheckReachabilityRequest::padding. It is above a jumbo frame.
inline constexpr size_t kReachabilityPaddingSize = 10 * kKiB;

}  // namespace caldera

namespace caldera::methods {

inline constexpr rpc::Method<proto::CheckReachabilityRequest, proto::CheckReachabilityResponse>
    kCheckReachability{411};

}  // namespace caldera::methods
