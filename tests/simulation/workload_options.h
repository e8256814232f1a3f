#pragma once

#include <cstdint>

#include "runtime/clock.h"

namespace caldera::simulation {

struct WorkloadOptions {
  uint32_t initial_volume_count = 2;
  uint32_t max_volume_count = 4;
  uint32_t volume_block_count = 64;  // Before any resize.
  uint32_t max_snapshot_count = 3;   // For each volume.

  // Most requests start within the first `hot_block_count` blocks of a volume.
  uint32_t hot_block_count = 4;
  uint32_t max_request_block_count = 16;
  uint32_t queue_depth = 4;  // For each connection.
  double read_probability = 0.4;
  double discard_probability = 0.1;  // Of a modification.
  double unaligned_probability = 0.3;

  // The limits of the random delays between two events.
  Duration max_burst_interval = 500ms;
  Duration max_connection_lifetime = 5s;
  Duration max_operation_interval = 2s;

  bool may_run_out_of_space = false;  // Otherwise ENOSPC is a violation.
  bool fills_cluster = false;
  bool has_disk_pair = false;  // See DiskPair.
  bool has_guests = false;     // See GuestOperator.
  bool drains_node = false;
  bool moves_volumes = false;  // See ShardOperator.
};

}  // namespace caldera::simulation
