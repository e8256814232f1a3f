#pragma once

#include <algorithm>
#include <optional>

#include "simulation/cell_data.h"
#include "simulation/cluster.h"
#include "simulation/workload_options.h"

namespace caldera::simulation {

// What the parts of a workload share. They all run in the client process.
struct WorkloadContext {
  WorkloadContext(Cluster& simulated_cluster, WorkloadOptions workload_options)
      : cluster(simulated_cluster),
        options(workload_options),
        report(cluster.get_report()),
        network(cluster.get_client().get_runtime().network),
        random(cluster.get_simulator().get_random()()) {}

  // Whether `result` failed to read data, and the injected faults explain that.
  template <typename T>
  bool is_explained_read_error(const Result<T>& result) const {
    return cluster.get_ledger().has_had_unreadable_row() &&
           (has_error(result, ErrorCode::kIo) || has_error(result, ErrorCode::kDataLost));
  }

  // The same for a request that needs only the blocks of `range`.
  template <typename T>
  bool is_explained_read_error(const Result<T>& result, CellRange range) const {
    return is_explained_read_error(result) &&
           std::ranges::any_of(
               cluster.get_ledger().list_unreadable_blocks(),
               [&](const std::string& block) { return may_need_block(range, to_bytes(block)); });
  }

  // Larger disks may fill only while the run prevents compaction, and a node must have said so.
  bool may_run_out_of_space() const {
    return options.may_run_out_of_space ||
           (refusal_count_at_worker_pause &&
            count_refused_appends() > *refusal_count_at_worker_pause);
  }

  uint64_t count_refused_appends() const {
    const auto counter = report.get_counters().find("rpc.append.no_space");
    return counter == report.get_counters().end() ? 0 : counter->second;
  }

  Cluster& cluster;
  WorkloadOptions options;
  Report& report;
  Network& network;
  SeededRandom random;
  WriteId last_write_id = kZeros;
  std::optional<uint64_t> refusal_count_at_worker_pause;
};

}  // namespace caldera::simulation
