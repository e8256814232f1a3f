#pragma once

#include <string>
#include <vector>

#include "nbd/client.h"
#include "simulation/workload_context.h"

namespace caldera::simulation {

// Two volumes of one guest, for atomic snapshots. The guest writes 1, 2, 3, ... to them in turn,
// and waits for each write. So at any instant, they hold two consecutive values.
class DiskPair {
 public:
  DiskPair(WorkloadContext& context, std::vector<std::string> names)
      : context_(context), names_(std::move(names)) {}

  Task<Status> create_volumes();

  // Returns only an error.
  Task<Status> write_sequence();

  // Takes an atomic snapshot of both volumes, checks it, and deletes it.
  Task<Status> verify_snapshot();

  Task<Status> delete_volumes();

 private:
  WorkloadContext& context_;
  std::vector<std::string> names_;
  std::vector<nbd::Uri> uris_;
  WriteId acknowledged_value_ = kZeros;
};

}  // namespace caldera::simulation
