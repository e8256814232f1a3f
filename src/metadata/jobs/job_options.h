#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/cluster_client.h"
#include "protocol/geometry.h"
#include "runtime/clock.h"

namespace caldera {

// When a shard's leader assigns jobs. journal/compaction-policy.md and journal/repair-policy.md
// explain the values.
struct JobOptions {
  Duration poll_delay = 1s;  // Of a poll that finds no job.
  // This many workers poll an idle shard without pause, and the others pause for `standby_delay`.
  size_t idle_poller_count = 2;
  Duration standby_delay = 3s;
  // How often cluster conditions are sampled, and unchanged ranges are examined again.
  Duration refresh_interval = 100ms;
  Duration claim_timeout = 5s;               // Since the last poll of the claim's session.
  Duration retry_delay = 2s;                 // After a failed job.
  size_t max_examined_chunk_count = 10'000;  // In one step of a sweep over the shard.

  size_t max_run_count = 8;
  // Once the shard has had no commit for this long, it also returns space that is not needed yet.
  Duration idle_delay = 5s;
  // Before that, and unless space is critical, this many jobs in `refresh_interval` start for
  // ranges that are not urgent. Deleting a snapshot of all volumes makes every range due at once.
  size_t max_deferrable_job_count = 16;
  // For one job. A range with more than 16 times as many entries gets a proportional limit.
  uint64_t max_relocated_block_count = 256 * kMiB / kBlockSize;
  Duration deletion_delay = 90ms;  // From the end of a job until its victims' space is free.
  uint32_t small_chunk_block_count = 256 * kKiB / kBlockSize;
  // A range with more chunks has those below `large_chunk_block_count` coalesced. This bounds a
  // shard's memory and a LoadRange response. In a shard with more than `small_shard_chunk_count`
  // chunks, the limit is lower for a range that is not full. See journal/chunk-table.md.
  size_t max_range_chunk_count = 2560;
  size_t small_shard_chunk_count = 65'536;
  uint32_t large_chunk_block_count = kMaxChunkBlockCount / 2;

  // Between the jobs that salvage a range with lost data: the first duration, plus the second for
  // each entry that they merge.
  Duration salvage_interval = 5s;
  Duration salvage_interval_per_entry = 20us;

  Duration destage_delay = 2s;       // Since a map with a tail lost its holder.
  size_t max_flatten_job_count = 2;  // Leaves the workers' other slots to compaction.

  // How long a node must be down before the only unavailable fragment of a chunk is rebuilt. It is
  // divided by the square of the number of unavailable fragments.
  Duration repair_delay = 30s;
  // If all nodes of a host are down, it may be rebooting. A chunk that lacks only its fragment then
  // waits for 1 s for each `host_bytes_per_delay_second` on the host, up to `max_reboot_delay`.
  uint64_t host_bytes_per_delay_second = 2 * kGiB;
  Duration max_reboot_delay = 10min;
  // For the fragments that all shards together rebuild or drain. A chunk that lacks several
  // fragments does not wait for it.
  uint64_t cluster_repair_bytes_per_second = 8 * kGiB;
  Duration repair_sweep_interval = 1s;
  size_t max_repair_job_count = 64;
  size_t max_queued_repair_count = 65'536;

  size_t max_rebalance_job_count = 16;
  // From the start of a move until the cluster view shows the space of both nodes.
  Duration space_report_delay = 4s;

  // In a large cluster, a node's space also waits for its turn in the view.
  Duration get_space_report_delay(size_t node_count) const {
    return space_report_delay + 1s * (node_count / kSpaceUpdatesPerSecond);
  }
};

}  // namespace caldera
