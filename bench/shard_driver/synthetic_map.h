// Fills maps through the shard's real commands, without storing the data. A synthetic chunk has a
// complete chunk table entry, on storage nodes that do not exist, so it cannot be read.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::shard_driver {

inline constexpr uint32_t kSyntheticHostCount = 600;
inline constexpr uint32_t kDisksPerSyntheticHost = 12;

// Requires `index` < kSyntheticHostCount * kDisksPerSyntheticHost.
NodeId get_synthetic_node(uint32_t index);

// Gives each block of the empty `volume` its own entry, in four real runs for each range. Block B
// is readable if B % 16384 == 1, and then repeats B as a 64-bit integer. It is in the oldest run.
Task<Status> write_entries(management::Context context, std::string volume);

// Adds one synthetic chunk for every `chunk_block_count` blocks of the empty `volumes`, which must
// be in one shard. No entry references the chunks.
Task<Status> write_chunk_tables(management::Context context, std::vector<std::string> volumes,
                                uint32_t chunk_block_count);

}  // namespace caldera::shard_driver
