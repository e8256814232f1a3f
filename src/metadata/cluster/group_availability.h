// Whether other metadata groups work.
#pragma once

#include <vector>

#include "protocol/cluster_client.h"

namespace caldera {

// Resumes once each group that has a replica at `address` has a quorum. The replicas there must
// acknowledge nothing meanwhile, so that the quorum holds every committed entry without them.
Task<> wait_until_groups_available(ClusterClient& cluster, Address address);

// Fails unless `shard` can complete a change within 2 s.
Task<Status> check_shard_serving(ClusterClient& cluster, ShardId shard);

// Returns those of `shards` that confirm a leader within 2 s.
Task<std::vector<ShardId>> list_available_shards(ClusterClient& cluster,
                                                 std::vector<ShardId> shards);

}  // namespace caldera
