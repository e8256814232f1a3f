#pragma once

#include <optional>

#include "runtime/disk.h"
#include "wal/zone_table.h"

namespace caldera::wal {

// Reads `length` bytes at `position`. Fails with kNotFound unless `zones` contains them.
Task<Result<Buffer>> read_log_range(Disk& disk, const ZoneTable& zones, LogPosition position,
                                    uint32_t length);

// Reads batches for recovery, with read-ahead. `zones` may grow between calls.
class LogReader {
 public:
  LogReader(Disk& disk, const ZoneTable& zones, uint64_t nonce)
      : disk_(disk), zones_(zones), nonce_(nonce) {}

  // Returns the batch at `position`, or nullopt if no intact one is there.
  Task<Result<std::optional<Buffer>>> read_batch(LogPosition position);

  // Whether the header of a batch follows `position` in the known zones. Batches are written one
  // at a time, so that proves that the batch at `position` was durable.
  Task<Result<bool>> has_batch_after(LogPosition position);

 private:
  Task<Result<Buffer>> read_range(LogPosition position, uint32_t length);

  Disk& disk_;
  const ZoneTable& zones_;
  uint64_t nonce_;
  LogPosition window_position_ = 0;
  Buffer window_;
};

}  // namespace caldera::wal
