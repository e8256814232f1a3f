// From format version 2, a batch starts with a summary of its predecessor: a second copy of each
// record, without the bulk data that the owner verifies by itself. Recovery replays the summary if
// the predecessor is damaged.
#pragma once

#include <optional>
#include <string>

#include "wal/batch.h"

namespace caldera::wal {

class BatchSummary {
 public:
  // Summarizes the batch at `position`.
  explicit BatchSummary(LogPosition position) : position_(position) {}

  // Starts the summary of the batch at `position`, in the same memory.
  void restart_at(LogPosition position) {
    position_ = position;
    entries_.clear();
  }

  // Returns what a record adds to get_size(), if `copied_size` of its bytes are copied.
  static uint64_t get_entry_size(uint64_t copied_size);

  // The payload at `payload_position` starts with the concatenation of `copied_parts`.
  void add_record(RecordHeader header, LogPosition payload_position,
                  std::span<const ByteSpan> copied_parts);

  bool has_records() const { return !entries_.empty(); }

  // The length of the next batch up to the end of the summary.
  uint64_t get_size() const;

  // `next_batch` is empty.
  void write_to_batch(BatchBuilder& next_batch) const;

 private:
  LogPosition position_;
  std::string entries_;
};

// Returns the batch that the payload of a summary record describes, with zeros for its bulk data.
// Returns nullopt unless the summary is intact and that batch precedes `next_position`.
std::optional<ParsedBatch> restore_batch(ByteSpan summary, LogPosition next_position);

}  // namespace caldera::wal
