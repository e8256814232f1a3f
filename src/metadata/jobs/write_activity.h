#pragma once

#include "base/hash_map.h"
#include "protocol/job.pb.h"
#include "protocol/map_types.h"
#include "runtime/scheduler.h"

namespace caldera {

// When, and how fast, the maps of a shard were written. Chunks have versions and no times, and this
// converts between the two.
class WriteActivity {
 public:
  void record_version(MapId map, Version version);
  void remove_map(MapId map) { maps_.erase(map); }

  // The time since the last commit to any map, or since construction.
  Duration get_idle_time() const { return get_time() - last_commit_time_; }

  // Sets the fields of `policy` that give the ages of the chunks of `map`, which must be recorded.
  void set_age_estimate(MapId map, proto::RelocationPolicy& policy) const;

 private:
  struct Sample {
    Version version;
    Instant time;
  };

  // The rate is measured from `window_start`, which advances in steps through `next_window_start`.
  struct History {
    Sample window_start;
    Sample next_window_start;
    Sample last_commit;
  };

  HashMap<MapId, History> maps_;
  Instant last_commit_time_ = get_time();
};

}  // namespace caldera
