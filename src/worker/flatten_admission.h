// A flattening keeps the space of its published steps. Concurrent ones that exceed the free space
// together would therefore block each other permanently.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/job.pb.h"

namespace caldera {

// Succeeds if `job`, which is claimed in `shard`, is the only flatten job of the cluster that
// copies data, or if all of them fit into its `available_block_count`. Otherwise it fails with
// kNoSpace.
Task<Status> admit_flatten_job(ClusterClient& cluster, ShardId shard, const proto::FlattenJob& job);

}  // namespace caldera
