#pragma once

#include <deque>
#include <string>

#include "base/hash_map.h"
#include "base/result.h"
#include "protocol/idempotency.pb.h"

namespace caldera {

// The most recent idempotency keys, with the responses of their operations.
class IdempotencyTable {
 public:
  static constexpr size_t kMaxRecordCount = 16384;

  // Oldest first.
  const std::deque<proto::IdempotencyRecord>& get_records() const { return records_; }

  // Returns nullptr if `key` is unknown or was evicted.
  const proto::IdempotencyRecord* find_record(const std::string& key) const;

  // Fails, with no effect, with kInvalidArgument or kConflict.
  Status record_attempt(const proto::RecordAttemptRequest& request);

  // Adds a record with a new key, and evicts the oldest one if the table is full.
  void add_record(proto::IdempotencyRecord record);

 private:
  std::deque<proto::IdempotencyRecord> records_;
  HashMap<std::string, uint64_t> serials_;  // By key.
  uint64_t first_serial_ = 0;               // Of records_.front().
};

}  // namespace caldera
