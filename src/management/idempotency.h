// Runs an operation at most once for each idempotency key, across processes and leader changes.
#pragma once

#include <functional>
#include <string>

#include "management/context.h"
#include "protocol/idempotency.pb.h"

namespace caldera::management {

inline constexpr size_t kMaxIdempotencyKeyLength = 128;

// Returns the response to record, or an Error if the outcome is unknown.
using RepeatableOperation = std::function<Task<Result<proto::IdempotentResponse>>(Context)>;

// Returns the recorded response of `key`. If there is none yet, it runs `operation` with an Attempt
// in its Context, and records the response. `description` is the operation with its arguments.
// kInvalidArgument: `key` is not 1 to 128 printable ASCII characters. kConflict: it was used with
// another `description` in the same `scope`.
Task<Result<proto::IdempotentResponse>> run_idempotently(Context context, std::string key,
                                                         std::string description,
                                                         RepeatableOperation operation,
                                                         std::string scope = {});

}  // namespace caldera::management
