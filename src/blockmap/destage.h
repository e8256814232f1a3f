#pragma once

#include "blockmap/map_view.h"
#include "blockmap/tail_prefix.h"
#include "chunk/io_job.h"

namespace caldera {

// A destage that finds no space is repeated with fewer blocks, but not fewer than this.
inline constexpr uint64_t kMinFittingBlockCount = 64;

// Returns the size of the largest chunk that a compaction can relocate on full disks.
uint32_t get_relocatable_block_count(ObjectIo& io);

// Has `run_job` write `prefix` to chunks and runs, and swaps them for its entries, in the shard and
// in `view`. From format version 2 on, a lost block keeps its entry and pins its segment. Only one
// destage of a view may run at a time. Nothing has changed on kNoSpace, kUnavailable, kDataLost or
// kConflict. After kTimeout, the shard may still apply the edit, and the next call then applies it
// to `view` instead of writing its own prefix.
Task<Status> destage_prefix(MapView& view, Session& session, TailPrefix prefix,
                            const IoJobRunner& run_job);

// Moves the whole tail of a map that no gateway holds into chunks and runs. Fails with kFenced if a
// gateway opens the map first.
Task<Status> destage_detached_map(ObjectIo& io, Session& session, MapId map);

}  // namespace caldera
