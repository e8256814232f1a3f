// Compares the report of a replica with the state of its group in a metadata backup.
#pragma once

#include <cstdint>

#include "management/recovery/metadata_backup.h"
#include "raft/replica_report.pb.h"

namespace caldera::management {

// Returns an upper bound for the index of the last command that clients may have seen in `replica`.
uint64_t estimate_served_index(const raft::proto::ReplicaReport& replica);

// Whether the history of `replica` certainly lacks the state in `backup`, which has its group.
bool lacks_backup_state(const raft::proto::ReplicaReport& replica, const MetadataBackup& backup);

}  // namespace caldera::management
