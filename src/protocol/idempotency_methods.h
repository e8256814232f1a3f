#pragma once

#include "protocol/idempotency.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera {

// The largest serialized RecordAttemptRequest.
inline constexpr size_t kMaxAttemptRecordSize = 4 * kKiB;

namespace methods {

inline constexpr rpc::Method<proto::RecordAttemptRequest, proto::IdempotencyRecord> kRecordAttempt{
    350};
// Both fail with kUnsupported below format version 3.
inline constexpr rpc::Method<proto::ReserveRequestIndexRequest, proto::RequestIndex>
    kReserveRequestIndex{351};
inline constexpr rpc::Method<proto::CloseRequestsRequest, proto::CloseRequestsResponse>
    kCloseRequests{352};

}  // namespace methods
}  // namespace caldera
