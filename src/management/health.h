#pragma once

#include <vector>

#include "management/status.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// What the leaders of a cluster's groups reported.
struct ClusterReports {
  proto::Membership membership;
  std::vector<proto::GroupHealth> groups;
  std::vector<proto::ShardStatistics> shards;
  std::vector<ShardId> unavailable_shards;
  std::vector<std::string> metadata_problems;  // Why those are unavailable, if that is known.
};

ClusterStatus assess_health(const ClusterReports& reports);

}  // namespace caldera::management
