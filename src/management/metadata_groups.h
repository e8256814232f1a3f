// Where the replicas of the cluster group and of the shards are, and how operators move them.
//
// A change is recorded at once, and the groups then carry it out by themselves, with no fewer
// voters at any time. It may supersede an unfinished one. kConflict: it would break a rule of
// LayoutPlanner.
#pragma once

#include "management/context.h"
#include "management/layout_planner.h"

namespace caldera::management {

struct GroupInfo {
  std::string name;                   // "cluster" or "shard-N".
  std::optional<std::string> leader;  // Absent if none answers.
  std::vector<std::string> nodes;     // The preferred leader first.
  std::vector<std::string> leaving_nodes;
  bool is_converged = false;
  bool is_removed = false;
};

struct MetadataNodeInfo : MetadataNode {
  uint32_t replica_count = 0;  // Including those that are arriving or leaving.
  uint32_t leader_count = 0;
};

std::string format_group_name(uint32_t id);

// The cluster group comes first.
Task<Result<std::vector<GroupInfo>>> list_metadata_groups(Context context);

// Omits the nodes that are down and have no replica.
Task<Result<std::vector<MetadataNodeInfo>>> list_metadata_nodes(Context context);

// Moves all replicas off the node `name`, whether or not it is up: to the node `replacement`, or
// else to those with the fewest.
Task<Status> move_metadata_replicas(Context context, std::string name,
                                    std::optional<std::string> replacement);

// Evens out replicas and leaders. If `voter_count` is not 0, first grows the groups to it.
Task<Status> rebalance_metadata(Context context, uint32_t voter_count);

// Adds shards, the removed ones first, until there are `shard_count`. kConflict: there are more.
Task<Status> add_shards(Context context, uint32_t shard_count);

// Returns once every group has exactly its recorded voters.
Task<Status> wait_until_groups_converged(Context context);

// As above, but does not wait for a node that is down, has not joined its group, and is in that
// group's `nodes` in `previous_groups`. A recovery leaves such nodes in the layouts.
Task<Status> wait_until_change_finished(Context context, std::vector<GroupInfo> previous_groups);

}  // namespace caldera::management
