#pragma once

#include "protocol/history.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::ClaimHistoryRequest, proto::ClaimResponse> kClaimHistory{120};
inline constexpr rpc::Method<proto::GetHistoryStatusRequest, proto::HistoryStatus>
    kGetHistoryStatus{700};

}  // namespace caldera::methods
