// Decides whether the remaining storage nodes can take over from those of a drain.
#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "protocol/cluster_management.pb.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// Fails with kConflict if the nodes other than `names` lack the hosts, the racks or the space.
// `shards` has the statistics of every shard, including those that need a scan.
Status check_drain(const proto::Membership& membership,
                   std::span<const proto::ShardStatistics> shards,
                   std::span<const std::string> names);

}  // namespace caldera::management
