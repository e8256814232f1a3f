// Scans all segments and chunks of a shard in bounded steps, between which the state may change.
#pragma once

#include <functional>
#include <optional>

#include "metadata/shard/shard_state.h"

namespace caldera {

// The next table of a scan. A chunk only ever moves from a tail to a range, which comes later, so a
// scan misses no object that is referenced throughout.
struct TableCursor {
  MapId map;
  uint64_t table = 0;  // 0 for the tail, or a range index plus 1.

  friend bool operator==(const TableCursor&, const TableCursor&) = default;
};

using TableVisitor = std::function<void(std::span<const TailSegment>, const ChunkTable&)>;

// Visits the tails and ranges from `start` on, until they amount to `object_count` objects. A table
// counts as one more. Returns the cursor of the next step, or nullopt at the end.
std::optional<TableCursor> scan_tables(const ShardState& state, TableCursor start,
                                       size_t object_count, const TableVisitor& visit_table);

}  // namespace caldera
