#pragma once

#include "protocol/activity.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Answered by a gateway.
inline constexpr rpc::Method<proto::GetVolumeActivityRequest, proto::VolumeActivity>
    kGetVolumeActivity{650};

// Answered by any replica of the cluster group.
inline constexpr rpc::Method<proto::MeasureStorageNodesRequest, proto::StorageNodeMeasurements>
    kMeasureStorageNodes{651};

}  // namespace caldera::methods
