#include "management/idempotency.h"

#include <openssl/sha.h>

#include "management/requests.h"
#include "protocol/idempotency_methods.h"

namespace caldera::management {
namespace {

Status validate_key(const std::string& key) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (key.empty() || key.size() > kMaxIdempotencyKeyLength ||
      !std::ranges::all_of(key, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "idempotency key is {:?}, expected 1 to {} printable ASCII characters", key,
                      kMaxIdempotencyKeyLength);
  }
  return {};
}

std::string compute_fingerprint(const std::string& description) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(description.data()), description.size(),
         digest.data());
  return {digest.begin(), digest.end()};
}

}  // namespace

Task<Result<proto::IdempotentResponse>> run_idempotently(Context context, std::string key,
                                                         std::string description,
                                                         RepeatableOperation operation) {
  CO_RETURN_IF_ERROR(validate_key(key));
  proto::RecordAttemptRequest request;
  request.set_key(key);
  request.set_fingerprint(compute_fingerprint(description));
  request.set_attempt(generate_request_id(context));
  // The operation runs a second time if another attempt began during the first.
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::IdempotencyRecord record,
                        co_await call_cluster_group(context, methods::kRecordAttempt, request));
    if (record.has_response()) {
      co_return record.response();
    }
    Attempt attempt{.request_id_prefix = record.first_attempt(),
                    .is_repeated = record.is_repeated()};
    CO_ASSIGN_OR_RETURN(*request.mutable_response(),
                        co_await operation({context.cluster, context.deadline, &attempt}));
    request.set_is_aware_of_repetition(record.is_repeated());
    // Only the message of an invalid argument is this long, and every attempt repeats it.
    if (request.ByteSizeLong() > kMaxAttemptRecordSize) {
      co_return request.response();
    }
  }
}

}  // namespace caldera::management
