#pragma once

#include <optional>
#include <string>

#include "simulation/report.h"

namespace caldera::simulation {

struct RunResult {
  std::optional<std::string> violation;
  uint32_t trace_checksum = 0;
  CounterMap counters;
};

// Runs the Scenario of `seed`. The result depends on nothing else.
RunResult run_seed(uint64_t seed);

}  // namespace caldera::simulation
