#pragma once

#include "base/gauge.h"
#include "storage/fragment_store.h"

namespace caldera::storage {

// Verifies every fragment of a store in passes, and resumes the current pass after a restart.
class Scrubber {
 public:
  Scrubber(FragmentStore& store, Random& random, ScrubOptions options);

 private:
  Task<> run_passes();
  Task<> finish_pass();
  Task<> verify_segments();
  Duration compute_time_budget(uint32_t fragment_length) const;

  FragmentStore& store_;
  ScrubOptions options_;
  ScrubProgress progress_;
  Gauge verified_time_gauge_{"scrub_verified_timestamp_seconds"};
  TaskScope tasks_;
};

}  // namespace caldera::storage
