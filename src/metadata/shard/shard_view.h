#pragma once

#include <vector>

#include "metadata/shard/map_usage.h"
#include "metadata/shard/shard_state.h"

namespace caldera {

// Read access to one replica of a shard, for the leader's volatile services.
class ShardView {
 public:
  virtual ~ShardView() = default;

  // The applied state. References into it are valid until the next suspension.
  virtual const ShardState& get_state() const = 0;

  // Returns the Raft term in which this replica leads and has applied all earlier entries, or 0.
  // Volatile state must be rebuilt from all maps whenever the value changes.
  virtual uint64_t get_leader_term() const = 0;

  // Returns the maps that were created, modified or dropped since the previous call in this term,
  // in ascending order. It has one caller, the job scheduler.
  virtual std::vector<MapId> take_changed_maps() = 0;

  // Returns all scopes if they were computed again since the previous call, by the same caller.
  virtual std::optional<MeasurementScopes> take_measurement_scopes() = 0;
};

}  // namespace caldera
