// The steps of a volume operation or of a schedule's run wait only for the running witnesses, so
// that a storage outage keeps no name locked. Their result waits for enough witnesses: see
// metadata/recovery/witness_wait.h.
#pragma once

#include <vector>

#include "protocol/cluster_client.h"
#include "protocol/history_methods.h"

namespace caldera {

using UnwitnessedChanges = std::vector<proto::UnwitnessedChange>;

// Has no effect if `position`, the `unwitnessed_position` of a response, is 0.
inline void add_unwitnessed_change(UnwitnessedChanges& changes, ShardId shard, uint64_t position) {
  if (position != 0) {
    proto::UnwitnessedChange& change = changes.emplace_back();
    change.set_shard(shard.value);
    change.set_position(position);
  }
}

}  // namespace caldera
