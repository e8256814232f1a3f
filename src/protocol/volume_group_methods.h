#pragma once

#include "protocol/map.pb.h"
#include "protocol/volume.pb.h"
#include "protocol/volume_group.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Served by the cluster group.
inline constexpr rpc::Method<proto::SetVolumeGroupRequest, proto::Empty> kSetVolumeGroup{392};
// If the request has names, the response omits all other volumes.
inline constexpr rpc::Method<proto::FindVolumesRequest, proto::VolumeGroupList> kListVolumeGroups{
    393};

// Served by shards.
inline constexpr rpc::Method<proto::PrepareSnapshotsRequest, proto::BatchResponse>
    kPrepareSnapshots{394};
inline constexpr rpc::Method<proto::ConfirmSnapshotsRequest, proto::BatchResponse>
    kConfirmSnapshots{395};
inline constexpr rpc::Method<proto::ResolveSnapshotsRequest, proto::BatchResponse>
    kResolveSnapshots{396};

}  // namespace caldera::methods
