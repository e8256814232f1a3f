#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

#include "base/units.h"
#include "nbd/wire.h"
#include "runtime/clock.h"
#include "runtime/tls_starter.h"

namespace caldera::bench {

struct RequestSize {
  uint32_t bytes = 0;  // A multiple of 512.
  double weight = 1;
};

// What a load consists of. The defaults are uniform 4 KiB reads at queue depth 1.
struct Workload {
  // The granularity of offsets, and of verification.
  uint32_t get_unit_size() const {
    uint32_t unit_size = nbd::kPreferredBlockSize;
    for (const RequestSize& size : sizes) {
      unit_size = std::gcd(unit_size, size.bytes);
    }
    return unit_size;
  }

  double write_fraction = 0;
  double discard_fraction = 0;  // Sent as WRITE_ZEROES, whose result is defined.
  std::vector<RequestSize> sizes = {{4096}};
  uint32_t flush_interval = 0;  // A flush follows every Nth write of a volume. 0: never.

  // Zipf exponents. 0 is uniform. Popular blocks are scattered over the volume.
  double volume_skew = 0;
  double block_skew = 0;
  bool is_sequential = false;
  // Whether a random write draws another offset if it overlaps a write in flight, as a guest's page
  // cache would. Fewer writes then hit the popular blocks, so the load leaves more garbage.
  bool avoids_overlaps = false;

  // Open loop: one phase for each total rate, in operations per second, with Poisson arrivals.
  // If empty, one closed-loop phase with `queue_depth` requests in flight on each volume.
  std::vector<double> rates;
  uint32_t queue_depth = 1;
  // Open loop: an arrival is this many requests to one volume.
  uint32_t burst_size = 1;

  uint32_t transfer_size = kMiB;  // Of the requests that prefill and read back.
  bool prefills = false;          // Write every block first.
  Duration warmup = 0s;           // Before each phase's measurement.
  Duration duration = 10s;
  bool reads_back = false;          // Read every block last.
  Duration reconnect_timeout = 0s;  // 0: a lost connection is an error.
  size_t thread_count = 4;
  TlsStarter start_tls;  // For nbds:// URIs.
};

// The mixed, skewed load of a VM host that docs/performance.md describes.
inline Workload get_main_workload() {
  return {.write_fraction = 0.7,
          .sizes = {{4096, 95}, {16384, 4}, {65536, 1}},
          .flush_interval = 8,
          .volume_skew = 0.8,
          .block_skew = 0.99,
          .rates = {150'000},
          .prefills = true,
          .warmup = 60s,
          .duration = 60s};
}

}  // namespace caldera::bench
