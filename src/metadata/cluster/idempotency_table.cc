#include "metadata/cluster/idempotency_table.h"

#include "protocol/idempotency_methods.h"

namespace caldera {

const proto::IdempotencyRecord* IdempotencyTable::find_record(const std::string& key) const {
  const auto position = serials_.find(key);
  return position == serials_.end() ? nullptr : &records_[position->second - first_serial_];
}

Status IdempotencyTable::record_attempt(const proto::RecordAttemptRequest& request) {
  if (request.key().empty() || request.ByteSizeLong() > kMaxAttemptRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an attempt needs a key and at most {} bytes: key_size={} size={}",
                      kMaxAttemptRecordSize, request.key().size(), request.ByteSizeLong());
  }
  if (!serials_.contains(request.key())) {
    proto::IdempotencyRecord record;
    record.set_key(request.key());
    record.set_fingerprint(request.fingerprint());
    record.set_first_attempt(request.attempt());
    add_record(std::move(record));
  }
  proto::IdempotencyRecord& record = records_[serials_.at(request.key()) - first_serial_];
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

void IdempotencyTable::add_record(proto::IdempotencyRecord record) {
  serials_.emplace(record.key(), first_serial_ + records_.size());
  records_.push_back(std::move(record));
  if (records_.size() > kMaxRecordCount) {
    serials_.erase(records_.front().key());
    records_.pop_front();
    ++first_serial_;
  }
}

}  // namespace caldera
