#pragma once

#include "blockmap/map_view.h"

namespace caldera {

// Returns the last version of the longest prefix of `tail` that has at most `max_entry_count`
// entries and `max_block_count` live journal blocks, and whose edit fits in a log entry. The prefix
// is extended rather than split the entries of a chunk. Both limits are at least 1.
Version choose_destage_prefix(const Tail& tail, uint64_t range_block_count, size_t max_entry_count,
                              uint32_t max_block_count);

// Writes the live journal blocks of the tail's entries up to `last_version` to chunks, writes one
// run for each range, and swaps them for those entries, in the shard and in `view`. From format
// version 2 on, a lost block keeps its entry and pins its segment. Only one
// destage of a view may run at a time. Nothing has changed on kNoSpace, kUnavailable, kDataLost or
// kConflict.
Task<Status> destage_prefix(MapView& view, Session& session, Version last_version);

// Moves the whole tail of a map that no gateway holds into chunks and runs. Fails with kFenced if a
// gateway opens the map first.
Task<Status> destage_detached_map(ObjectIo& io, Session& session, MapId map);

}  // namespace caldera
