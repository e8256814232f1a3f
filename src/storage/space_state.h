// Divides the free space of a disk. From the last byte upward, it is reserved for the next
// checkpoint and for deletions, for the log cleaner, and then as protocol/space_policy.h says.
#pragma once

#include <cstdint>

#include "protocol/storage.pb.h"

namespace caldera::storage {

// Returns the log's zone size for a new disk of `capacity_bytes`.
uint32_t choose_zone_size(uint64_t capacity_bytes);

// The records that no space class covers.
enum class RecordClass {
  // A deletion, the history position that permits it, or the location of a chunk. It may use the
  // reserve for deletions.
  kIndex,
  kStatus,  // Another witness record, or a scrub record. It may use the log cleaner's reserve.
};

struct SpaceState {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t zone_size = 0;
  // What the log can append before it takes another zone. Counting it keeps the available bytes
  // from falling in steps of a zone, which on a small disk exceed the range of the write throttle.
  uint64_t open_zone_bytes = 0;
  uint64_t checkpoint_size = 0;           // Of a checkpoint that is written now.
  uint64_t manifest_size = 0;             // An estimate, for the same checkpoint.
  uint64_t written_checkpoint_bytes = 0;  // What a running checkpoint has taken so far.

  // Returns how much a write of `space_class` may take.
  uint64_t get_available_bytes(proto::SpaceClass space_class) const;

  // Returns how much the log cleaner may copy before it has to release zones.
  uint64_t get_relocation_budget() const;

  // Returns what a record of `record_class` must leave free. Only a checkpoint releases zones, so a
  // log that took the space of the next one would stay full.
  uint64_t get_log_reserve(RecordClass record_class) const;
};

}  // namespace caldera::storage
