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

// Whether `other` has a newer layout, a committed entry that `replica` lacks, and every entry that
// `replica` has served. No leader can then need a request of `replica`.
bool supersedes_layout(const proto::ReplicaReport& other, const proto::ReplicaReport& replica);

// Whether, in addition, `replica` has committed another entry, or would outrank `other` in an
// election.
bool proves_unserved_fork(const proto::ReplicaReport& other, const proto::ReplicaReport& replica);

}  // namespace caldera::raft
