#pragma once

#include "protocol/activity.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Answered by a gateway.
inline constexpr rpc::Method<proto::GetVolumeActivityRequest, proto::VolumeActivity>
    kGetVolumeActivity{650};

}  // namespace caldera::methods
