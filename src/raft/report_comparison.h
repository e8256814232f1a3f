// Compares the reports of two replicas of one group.
#pragma once

#include "raft/replica_report.pb.h"

namespace caldera::raft {

// True also if the entry is too old for `replica` to tell.
bool holds_entry(const proto::ReplicaReport& replica, uint64_t index, uint64_t term);

// The same for the entry of `source` at `index`. True also if `source` no longer knows its term.
bool holds_entry_of(const proto::ReplicaReport& replica, const proto::ReplicaReport& source,
                    uint64_t index);

// Whether `other` continues the history of `replica`, and has committed a configuration that has
// neither that replica nor its address.
bool proves_removal(const proto::ReplicaReport& other, const proto::ReplicaReport& replica);

// For a `replica` with an unrecorded generation: whether `other` has served, in its current term,
// a history that continues that of the predecessor without it, or another start of that generation.
bool proves_abandonment(const proto::ReplicaReport& other, const proto::ReplicaReport& replica);

// Whether `replica` has left the history of `other` under an earlier layout, and has served nothing
// since.
bool proves_unserved_fork(const proto::ReplicaReport& other, const proto::ReplicaReport& replica);

}  // namespace caldera::raft
