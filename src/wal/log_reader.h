#pragma once

#include <optional>

#include "runtime/disk.h"
#include "wal/batch.h"
#include "wal/salvage.h"
#include "wal/zone_table.h"

namespace caldera::wal {

// Reads batches for recovery, with read-ahead. `zones` may grow between calls. An unreadable sector
// reads as zeros, so the functions fail only if the whole device does, or for a malformed batch.
class LogReader {
 public:
  using BatchResult = Result<std::optional<ParsedBatch>>;

  LogReader(Disk& disk, const ZoneTable& zones, uint64_t nonce)
      : disk_(disk), zones_(zones), nonce_(nonce) {}

  // Returns the batch at `position`, or nullopt if no intact one is there.
  Task<BatchResult> read_batch(LogPosition position);

  // Returns the position of the first batch header after `position` in the known zones. Batches are
  // written one at a time, so it proves that the batch at `position` was durable.
  Task<Result<std::optional<LogPosition>>> find_batch_after(LogPosition position);

  // Restores the predecessor of the batch at `position` from its summary, if that is intact.
  Task<BatchResult> restore_batch_before(LogPosition position);

  // Returns the batch at `position` if one inverted bit explains its damage.
  Task<BatchResult> correct_batch(LogPosition position);

  // If unreadable sectors explain the damage of the batch at `position`, returns it unverified,
  // with the records that precede the first unreadable record header.
  Task<BatchResult> salvage_batch(LogPosition position);

  // Whether read_batch() has met a batch that extends to the end of the known zones, or beyond.
  bool has_reached_zones_end() const { return max_batch_end_ >= zones_.get_end(); }

 private:
  // Returns the batch that `header` describes, unverified, or nullopt if `header` is invalid.
  Task<Result<std::optional<Buffer>>> read_batch_bytes(LogPosition position, BatchHeader header);
  Task<Result<Buffer>> read_range(LogPosition position, uint32_t length);
  Task<Result<SalvagedData>> read_pages(LogPosition position, uint32_t length);

  Disk& disk_;
  const ZoneTable& zones_;
  uint64_t nonce_;
  LogPosition max_batch_end_ = 0;
  LogPosition window_position_ = 0;
  Buffer window_;
};

}  // namespace caldera::wal
