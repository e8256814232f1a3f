#pragma once

#include <map>
#include <string>

#include "metadata/recovery/cluster_summary.pb.h"
#include "runtime/identity.h"
#include "runtime/runtime.h"

namespace caldera {

// The metadata nodes whose heartbeats have recently reached this process. While the cluster group
// has no leader, they cannot register, and a recovery finds them only here.
class HeartbeatSenders {
 public:
  // Ignores the heartbeats of other roles.
  void record_heartbeat(const proto::ServiceHeartbeatRequest& request, Role caller_role);

  // Adds those that `summary.metadata_addresses` lacks.
  void add_addresses(proto::ClusterSummary& summary) const;

 private:
  std::map<std::string, Instant> arrival_times_;  // By address.
};

}  // namespace caldera
