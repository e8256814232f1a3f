#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"
#include "protocol/geometry.h"
#include "runtime/clock.h"

namespace caldera {

// The options of a shard's leader. None affects how a log entry is applied.
struct ShardOptions {
  // See range_sizing.h. The maximum takes precedence, and must fit in MapEntry::block_count.
  uint64_t min_range_block_count = 64 * kGiB / kBlockSize;
  uint64_t max_range_block_count = 8 * kTiB / kBlockSize;

  // Must be equal on all replicas: a new leader waits for the leases of its predecessor.
  Duration lease_duration = 800ms;
  // A gateway reads on through a silence of 90% of `lease_duration`, less two of these delays.
  Duration renewal_delay = 150ms;
  // A silent session is closed after this time, or after lease_duration if that is longer.
  Duration session_timeout = 10s;
  Duration maintenance_interval = 500ms;

  // Segments on a node that has been down for this long are destaged.
  Duration node_down_delay = 5s;
  // Above this total, the longest tails are destaged.
  uint64_t tail_entry_budget = 4'000'000;

  // A chunk's disks must stay confirmed this long, in which a node that has restarted either
  // registers or is found to be down. Then its sources are released.
  Duration source_release_delay = 15s;
  size_t max_source_table_bytes = 256 * kMiB;

  bool requires_witnesses = true;  // See ClusterOptions.

  // Between the searches for maps to flatten or to narrow: the first duration, plus the second
  // for each map of the shard.
  Duration hidden_version_interval = 1s;
  Duration hidden_version_interval_per_map = 1ms;

  // The approximate number of items in a page of a listing.
  size_t page_size = 8192;
  // The volumes whose snapshots one log entry deletes. Commits wait while it is applied, for
  // under 1 us a volume. Each entry costs the command one more commit.
  uint32_t snapshot_deletion_page_size = 4096;
  // Deletions are collected for this long, and then sent in one batch for each node.
  Duration deletion_interval = 50ms;
  // Further unreferenced fragments are left to the sweeps of their nodes.
  size_t max_pending_deletion_count = 2'000'000;
};

}  // namespace caldera
