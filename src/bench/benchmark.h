#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "bench/statistics.h"
#include "bench/workload.h"
#include "nbd/uri.h"

namespace caldera::bench {

// Is called with "prefill", "warmup", "measurement" or "end" when that step of a phase begins.
using ProgressHandler = std::function<void(std::string_view step)>;

// Runs `workload` on its own threads, with one connection for each URI, and returns the statistics
// of each phase. The first URI is the most popular. Fails on the first error or wrong read.
Result<std::vector<PhaseStatistics>> run_benchmark(const std::vector<nbd::Uri>& uris,
                                                   const Workload& workload,
                                                   const ProgressHandler& report_progress);

}  // namespace caldera::bench
