#pragma once

#include <vector>

#include "bench/benchmark.h"
#include "cli/command.h"

namespace caldera::cli {

// Prints the result of `caldera bench` as a JSON array, or as a table with a row for each phase.
void print_bench_report(const GlobalOptions& options,
                        const std::vector<bench::PhaseStatistics>& statistics);

}  // namespace caldera::cli
