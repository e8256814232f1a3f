// One metadata process: its replicas of the cluster group and of the shards.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster/cluster_options.h"
#include "metadata/shard/shard_options.h"
#include "raft/host.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace caldera {

struct MetadataOptions {
  std::string name;
  std::string host;
  std::string rack;

  Address address;                        // Where others reach it; one of `initial_members`.
  std::optional<Address> listen_address;  // Absent: `address`.

  // The addresses of all metadata nodes, equal on each of them.
  std::vector<Address> initial_members;
  // Used by the first leader of a new cluster.
  uint32_t initial_shard_count = 4;

  raft::HostOptions raft;  // Its `address` is ignored.
  ClusterOptions cluster;
  ShardOptions shard;
};

// Serves until it is cancelled, or returns the error that stopped it. It formats a blank `disk`.
Task<Status> run_metadata_node(Runtime runtime, Disk& disk, MetadataOptions options);

}  // namespace caldera
