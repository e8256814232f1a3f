#pragma once

#include "protocol/trash.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Served by the cluster group. kBusy: an unfinished operation involves a matching entry. Release
// 0.4.0 lacks it.
inline constexpr rpc::Method<proto::FindTrashNamesRequest, proto::FindTrashNamesResponse>
    kFindTrashNames{397};

}  // namespace caldera::methods
