#pragma once

#include "protocol/map.pb.h"
#include "protocol/snapshot_set.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Of a shard.
inline constexpr rpc::Method<proto::CreateSnapshotSetRequest, proto::CreateSnapshotSetResponse>
    kCreateSnapshotSet{540};
inline constexpr rpc::Method<proto::DeleteSnapshotSetRequest, proto::DeleteSnapshotSetResponse>
    kDeleteSnapshotSet{541};
inline constexpr rpc::Method<proto::FindSnapshotSetRequest, proto::FindSnapshotSetResponse>
    kFindSnapshotSet{542};

// Of the cluster group. A schedule that is set again keeps counting its snapshots.
inline constexpr rpc::Method<proto::SnapshotSchedule::Settings, proto::Empty> kSetSchedule{341};
inline constexpr rpc::Method<proto::DeleteScheduleRequest, proto::Empty> kDeleteSchedule{342};
inline constexpr rpc::Method<proto::Empty, proto::ScheduleList> kListSchedules{343};

}  // namespace caldera::methods
