// The calendar time that decides on expiry and on schedules. It combines the wall clocks of the
// cluster group's replicas, so that one wrong clock deletes nothing. See journal/cluster-time.md.
#pragma once

#include "metadata/cluster/cluster_context.h"
#include "metadata/cluster/cluster_time.pb.h"

namespace caldera {

namespace methods {

inline constexpr rpc::Method<proto::Empty, proto::GetWallTimeResponse> kGetWallTime{344};

}  // namespace methods

// The lower and the upper median of the clocks that answered. They enclose the correct time unless
// over half of those clocks are wrong. A deadline is set from `latest`, and has passed once
// `earliest` has.
struct ClusterTime {
  WallTime earliest;
  WallTime latest;

  int64_t get_earliest_seconds() const { return earliest.time_since_epoch() / 1s; }
  int64_t get_latest_seconds() const { return latest.time_since_epoch() / 1s; }
};

Task<Result<proto::GetWallTimeResponse>> report_wall_time(proto::Empty request);

// Fails with kBusy if fewer than two replicas answer.
Task<Result<ClusterTime>> read_cluster_time(ClusterContext context);

}  // namespace caldera
