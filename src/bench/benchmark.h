#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "bench/history.h"
#include "bench/statistics.h"
#include "bench/verifier.h"
#include "bench/workload.h"
#include "nbd/uri.h"

namespace caldera::bench {

// Is called when a step begins: "prefill", then "warmup", "measurement" and "end" for each phase,
// then "read-back".
using ProgressHandler = std::function<void(std::string_view step)>;

// Runs `workload` on its own threads, with one connection and one of `verifiers` for each URI,
// and returns the statistics of each phase. The first URI is the most popular. Fails on the first
// error or wrong read.
// `histories` is empty, or receives the writes to each URI.
Result<std::vector<PhaseStatistics>> run_benchmark(const std::vector<nbd::Uri>& uris,
                                                   std::span<Verifier> verifiers,
                                                   const Workload& workload,
                                                   const ProgressHandler& report_progress,
                                                   std::span<History> histories = {});

}  // namespace caldera::bench
