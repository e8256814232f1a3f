#include "metadata/cluster/idempotency_table.h"

#include "protocol/idempotency_methods.h"
#include "protocol/request_id.h"

namespace caldera {

std::vector<uint64_t> IdempotencyTable::list_unanswered_request_indexes() const {
  std::vector<uint64_t> indexes;
  for (const proto::IdempotencyRecord& record : get_records()) {
    if (!record.has_response()) {
      indexes.push_back(get_request_index(record.first_attempt()));
    }
  }
  return indexes;
}

std::string IdempotencyTable::select_record_key(const proto::RecordAttemptRequest& request,
                                                FormatVersion version) const {
  if (version < kFormatVersion5) {
    return request.key();
  }
  // No key contains a line feed.
  const std::string scoped_key = request.scope() + '\n' + request.key();
  // Only a record from before version 5 has a bare key, and its scope is unknown.
  const proto::IdempotencyRecord* const legacy = find_record(request.key());
  const bool uses_legacy_record =
      find_record(scoped_key) == nullptr && legacy != nullptr &&
      (request.scope().empty() || legacy->fingerprint() == request.fingerprint());
  return uses_legacy_record ? request.key() : scoped_key;
}

Status IdempotencyTable::record_attempt(const proto::RecordAttemptRequest& request,
                                        FormatVersion version) {
  if (request.key().empty() || request.ByteSizeLong() > kMaxAttemptRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an attempt needs a key and at most {} bytes: key_size={} size={}",
                      kMaxAttemptRecordSize, request.key().size(), request.ByteSizeLong());
  }
  const std::string key = select_record_key(request, version);
  if (find_record(key) == nullptr) {
    proto::IdempotencyRecord record;
    record.set_key(key);
    record.set_fingerprint(request.fingerprint());
    record.set_first_attempt(request.attempt());
    add_record(std::move(record));
  }
  proto::IdempotencyRecord& record = *records_.find_mutable(key);
  if (record.fingerprint() != request.fingerprint()) {
    return make_error(ErrorCode::kConflict, "idempotency key {:?} was used for another request",
                      request.key());
  }
  if (record.has_response()) {
    return {};
  }
  if (version >= kFormatVersion5 && !record.is_repeated() && !request.abandoned_attempt().empty() &&
      record.first_attempt() == request.abandoned_attempt()) {
    record.set_first_attempt(request.attempt());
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
