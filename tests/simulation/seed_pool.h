#pragma once

#include <cstdint>
#include <vector>

#include "simulation/report.h"

namespace caldera::simulation {

struct PoolResult {
  std::vector<uint64_t> failed_seeds;
  CounterMap counters;  // Sums over all seeds, with the counters of the production code.
};

// Runs each seed of [first_seed, last_seed] in a child process, `job_count` at a time, so that a
// crash or an endless loop fails only its own seed. Prints each failure with the command that
// replays it, for which `program` is the executable's path.
Result<PoolResult> run_seeds(std::string_view program, uint64_t first_seed, uint64_t last_seed,
                             size_t job_count);

}  // namespace caldera::simulation
