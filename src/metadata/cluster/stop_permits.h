// The stop permits of one node, which is in maintenance until the last of them has ended.
#pragma once

#include <cstdint>
#include <map>

#include "metadata/cluster/cluster_state.pb.h"

namespace caldera {

// The end times by permit ID, in seconds since 1970. They may be in the past.
using StopPermits = std::map<uint64_t, int64_t>;

// Returns 0 if `permits` is empty.
int64_t get_last_end_time(const StopPermits& permits);

// Adds each permit of `added`, and never shortens one.
void merge_permits(const StopPermits& added, StopPermits& permits);

// Applies `command` to the permits of a node. `is_named`: the request names that node.
void update_permits(const proto::ClusterCommand::SetMaintenance& command, uint64_t permit_id,
                    bool is_named, StopPermits& permits);

StopPermits load_permits(const proto::StorageNodeRecord& record);
void store_permits(const StopPermits& permits, proto::StorageNodeRecord& record);

}  // namespace caldera
