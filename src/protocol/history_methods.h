#pragma once

#include "protocol/history.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::ClaimHistoryRequest, proto::ClaimResponse> kClaimHistory{120};
// Release 0.2.0 lacks it.
inline constexpr rpc::Method<proto::UnwitnessedChange, proto::Empty> kWaitForWitnesses{590};
inline constexpr rpc::Method<proto::GetHistoryStatusRequest, proto::HistoryStatus>
    kGetHistoryStatus{700};

}  // namespace caldera::methods
