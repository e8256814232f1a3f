#include "metadata/cluster/idempotency_table.h"

#include "protocol/idempotency_methods.h"

namespace caldera {

Status IdempotencyTable::record_attempt(const proto::RecordAttemptRequest& request) {
  if (request.key().empty() || request.ByteSizeLong() > kMaxAttemptRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an attempt needs a key and at most {} bytes: key_size={} size={}",
                      kMaxAttemptRecordSize, request.key().size(), request.ByteSizeLong());
  }
  if (find_record(request.key()) == nullptr) {
    proto::IdempotencyRecord record;
    record.set_key(request.key());
    record.set_fingerprint(request.fingerprint());
    record.set_first_attempt(request.attempt());
    add_record(std::move(record));
  }
  proto::IdempotencyRecord& record = *records_.find_mutable(request.key());
  if (record.fingerprint() != request.fingerprint()) {
    return make_error(ErrorCode::kConflict, "idempotency key {:?} was used for another request",
                      request.key());
  }
  if (record.has_response()) {
    return {};
  }
  if (record.first_attempt() != request.attempt()) {
    record.set_is_repeated(true);
  }
  if (request.has_response() && (request.is_aware_of_repetition() || !record.is_repeated())) {
    *record.mutable_response() = request.response();
  }
  return {};
}

}  // namespace caldera
