#pragma once

#include <deque>
#include <random>

#include "bench/connection.h"
#include "bench/history.h"
#include "bench/statistics.h"
#include "bench/verifier.h"
#include "bench/workload.h"
#include "bench/zipf.h"
#include "runtime/runtime.h"

namespace caldera::bench {

// Drives any number of volumes from one thread. The first error or wrong read ends the load.
class LoadGenerator {
 public:
  LoadGenerator(Runtime runtime, Workload workload);

  // `rate_share` is the volume's part of an open loop's total rate. `label` names it in errors.
  Task<Status> add_volume(nbd::Uri uri, Verifier& verifier, double rate_share, std::string label,
                          History* history = nullptr);

  // Writes, or reads and verifies, every block of every volume.
  Task<Status> transfer_all_blocks(nbd::Command command);

  // Runs the warmup and the measurement: open loop at a total `rate`, otherwise closed loop.
  Task<Result<PhaseStatistics>> run_phase(std::optional<double> rate);

  // Sends DISC on every connection. It waits only briefly for the servers to close them.
  Task<> disconnect_volumes();

 private:
  struct Volume {
    std::unique_ptr<Connection> connection;
    uint64_t size;  // A multiple of the unit size.
    std::string label;
    double rate_share;
    ScatteredZipf units;
    Verifier& verifier;
    History* history;  // Null unless writes are recorded.
    uint64_t next_offset = 0;
    uint64_t write_count = 0;
  };

  Task<> transfer_remaining_blocks(Volume& volume, nbd::Command command);
  Task<> run_open_loop(double rate);
  Task<> run_closed_loop(Volume& volume);
  uint64_t choose_offset(Volume& volume, uint32_t length, bool avoids_writes) const;
  Task<> run_operation(Volume& volume, Instant send_time);
  Task<Status> read_range(Volume& volume, uint64_t offset, uint32_t length, Instant send_time);
  Task<Status> write_range(Volume& volume, nbd::Command command, uint64_t offset, uint32_t length,
                           Instant send_time) const;
  static Task<Status> flush_volume(Volume& volume);
  void record_request(Histogram Latencies::* kind, uint64_t& byte_count, uint32_t length,
                      Instant send_time);
  void record_status(const Volume& volume, const Status& status);

  Runtime runtime_;
  Workload workload_;
  uint32_t unit_size_;
  std::discrete_distribution<size_t> size_indexes_;
  std::deque<Volume> volumes_;

  Instant measurement_start_ = Instant::max();
  Instant phase_end_;
  PhaseStatistics statistics_;
  Status status_;
  TaskScope operations_;
};

}  // namespace caldera::bench
