#pragma once

#include <cstdint>

#include "base/units.h"
#include "runtime/clock.h"

namespace caldera::raft {

// The settings of each replica. None affects safety.
struct ReplicaOptions {
  Duration heartbeat_interval = 100ms;

  // A follower that hears no leader for 1 to 1.5 times this long starts an election, and a leader
  // that hears no quorum for twice this long steps down. See also ElectionTimer.
  Duration election_timeout = 600ms;

  // A leader vacates a member that has not answered its heartbeats for this long, so that a later
  // recovery election does not wait for it.
  Duration vacancy_timeout = 20s;

  // Followers outside the fastest quorum get their entries in batches, this often, and all
  // followers apply them this often. Zero sends every entry to every follower at once.
  Duration lazy_replication_interval = 50ms;

  // An entry that stays uncommitted for this long, and for three times the mean commit latency, is
  // sent to every follower.
  Duration eager_replication_timeout = 3ms;

  uint64_t max_append_bytes = 512 * kKiB;      // For one message.
  uint64_t max_in_flight_bytes = 2 * kMiB;     // For one follower.
  uint64_t max_uncommitted_bytes = 32 * kMiB;  // Proposals fail with kOverloaded above this.
  uint64_t max_retained_bytes = 32 * kMiB;     // Applied entries kept for lagging followers.
};

struct StoreOptions {
  // All groups are checkpointed once the log has grown by a random 75 to 100% of this, or of twice
  // the size of the last checkpoint if that is more. It bounds the work of a restart.
  uint64_t checkpoint_interval_bytes = 64 * kMiB;

  uint32_t log_zone_size = 4 * kMiB;        // See wal::LogOptions.
  uint64_t disk_growth_reserve = 4 * kMiB;  // Zero for a disk of fixed size.
};

}  // namespace caldera::raft
