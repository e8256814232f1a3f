// One metadata process: its replicas of the cluster group and of the shards.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster/cluster_options.h"
#include "metadata/jobs/job_options.h"
#include "metadata/shard/shard_options.h"
#include "raft/host.h"
#include "runtime/disk.h"
#include "runtime/future.h"
#include "runtime/runtime.h"

namespace caldera {

struct MetadataOptions {
  std::string name;
  std::string host;
  std::string rack;

  Address address;                        // Where others reach it.
  std::optional<Address> listen_address;  // Absent: `address`.

  // The nodes that form a new cluster, equal on each of them. In an existing cluster, any of its
  // metadata nodes. A node that is not listed has no replicas until a layout gives it some.
  std::vector<Address> initial_members;
  // Used by the first leader of a new cluster.
  uint32_t initial_shard_count = 4;

  raft::HostOptions raft;  // Its `address` and `wait_until_replicated` are ignored.
  ClusterOptions cluster;
  ShardOptions shard;
  JobOptions jobs;
};

// Serves until it is cancelled, or returns the error that stopped it. Once `termination` is set, it
// transfers the leadership of its groups and returns that value. It formats a blank `disk`, and
// repairs a damaged one after each of its groups has shown a quorum without it.
Task<Status> run_metadata_node(Runtime runtime, Disk& disk, MetadataOptions options,
                               Future<Status> termination = {});

}  // namespace caldera
