#pragma once

#include "protocol/idempotency.pb.h"
#include "rpc/method.h"

namespace caldera {

// The largest serialized RecordAttemptRequest.
inline constexpr size_t kMaxAttemptRecordSize = 4 * kKiB;

namespace methods {

inline constexpr rpc::Method<proto::RecordAttemptRequest, proto::IdempotencyRecord> kRecordAttempt{
    350};

}  // namespace methods
}  // namespace caldera
