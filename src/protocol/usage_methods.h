#pragma once

#include "protocol/usage.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::ListUsageRequest, proto::ListUsageResponse> kListUsage{580};
inline constexpr rpc::Method<proto::RecordUsageRequest, proto::Empty> kRecordUsage{581};
inline constexpr rpc::Method<proto::ListHiddenVersionsRequest, proto::ListHiddenVersionsResponse>
    kListHiddenVersions{582};

}  // namespace caldera::methods
