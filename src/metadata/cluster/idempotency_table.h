#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/result.h"
#include "metadata/cluster/fifo_table.h"
#include "protocol/idempotency.pb.h"

namespace caldera {

// The most recent idempotency keys, with the responses of their operations.
class IdempotencyTable {
 public:
  static constexpr size_t kMaxRecordCount = 16384;

  // Oldest first.
  const std::deque<proto::IdempotencyRecord>& get_records() const { return records_.get_values(); }

  // Returns nullptr if `key` is unknown or was evicted.
  const proto::IdempotencyRecord* find_record(const std::string& key) const {
    return records_.find(key);
  }

  // Returns the request indexes of the keys without a response, whose operations may be repeated.
  std::vector<uint64_t> list_unanswered_request_indexes() const;

  // Returns the key under which the record of `request` is or will be stored.
  std::string select_record_key(const proto::RecordAttemptRequest& request,
                                FormatVersion version) const;

  // Fails, with no effect, with kInvalidArgument or kConflict.
  Status record_attempt(const proto::RecordAttemptRequest& request,
                        FormatVersion version = kNewestFormatVersion);

  // Requires that `key` has a record.
  void mark_request_accepted(const std::string& key) {
    records_.find_mutable(key)->set_has_accepted_request(true);
  }

  // Adds a record with a new key, and evicts the oldest one if the table is full.
  void add_record(proto::IdempotencyRecord record) { records_.add_value(std::move(record)); }

 private:
  FifoTable<proto::IdempotencyRecord, &proto::IdempotencyRecord::key, kMaxRecordCount> records_;
};

}  // namespace caldera
