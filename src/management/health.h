#pragma once

#include <vector>

#include "management/status.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/history.pb.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// What the leaders of a cluster's groups reported.
struct ClusterReports {
  proto::Membership membership;
  std::vector<proto::GroupHealth> groups;
  std::vector<proto::HistoryStatus> histories;
  std::vector<proto::ShardStatistics> shards;
  std::set<std::string> cut_replicas;  // See find_cut_replicas().
  std::vector<ShardId> unavailable_shards;
  std::vector<std::string> metadata_problems;  // Why those are unavailable, if that is known.
};

ClusterStatus assess_health(const ClusterReports& reports);

// Call it last: some assessments skip a cluster that is already unavailable.
void assess_gateways(const ClusterReports& reports, ClusterStatus& status);

// Appends `problem`, and lowers the health to `health`.
void add_problem(ClusterStatus& status, Health health, std::string problem);

// Joins the first `names`, and counts the others.
std::string format_name_list(std::span<const std::string> names);

}  // namespace caldera::management
