// Requests that operators, workers and storage nodes would send to a shard, on demand.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::shard_driver {

// Merges the runs of each range of `volume` with the worker's code, without relocating data.
Task<Status> merge_runs(management::Context context, std::string volume);

// Creates the snapshot `name` of `volume`, clones it as VOLUME-NAME, and attaches `volume`. Returns
// the seconds that each took, on established connections.
Task<Result<std::vector<double>>> time_operations(management::Context context, std::string volume,
                                                  std::string name);

// Appends `size_bytes` of commands without an effect to the log of `shard`.
Task<Status> fill_log(management::Context context, ShardId shard, uint64_t size_bytes);

// Lists the references to `node_count` synthetic nodes concurrently, and returns their number.
Task<Result<uint64_t>> count_references(management::Context context, ShardId shard,
                                        uint32_t node_count);

// Returns the number of chunks that `shard` references.
Task<Result<uint64_t>> count_chunks(management::Context context, ShardId shard);

}  // namespace caldera::shard_driver
