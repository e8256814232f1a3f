// Compares the reports of two replicas of one group.
#pragma once

#include <optional>

#include "raft/replica_report.pb.h"
#include "raft/state_machine.h"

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

// The first entry of one log at whose index another log has a different entry.
struct DivergentEntry {
  bool operator==(const DivergentEntry&) const = default;

  uint64_t index = 0;
  uint64_t term = 0;
};

// Returns that entry of `other`, if both logs have one layout and provably share all earlier ones.
std::optional<DivergentEntry> find_divergent_entry(const proto::ReplicaReport& other,
                                                   const proto::ReplicaReport& replica);

// Whether `replica` voted in the recovery election with which `leader` replaced one of its entries.
// A voter refuses a candidate that lacks its entries, so it then ran on an older disk.
bool has_elected_divergent_term(const proto::ReplicaReport& replica,
                                const proto::ReplicaReport& leader);

// Whether `fork` has served nothing since old disks elected it, and lacks a command of `holder`
// that may have been acknowledged. A recovery election without a voter list counts as such.
bool proves_fork_on_old_disks(const proto::ReplicaReport& holder, const proto::ReplicaReport& fork);

// Whether `other` contradicts only entries of `replica` that were never acknowledged, and Raft
// would not let it overwrite them. `indexes` describe the log of `replica`.
bool supersedes_unconfirmed_fork(const proto::ReplicaReport& other,
                                 const proto::ReplicaReport& replica,
                                 const ConfirmedIndexes& indexes);

// Whether `leader` would overwrite a command of `replica` that may have been acknowledged, with
// entries that no witness has confirmed. `indexes` describe the log of `replica`.
bool overwrites_without_confirmation(const proto::ReplicaReport& leader,
                                     const proto::ReplicaReport& replica,
                                     const ConfirmedIndexes& indexes);

}  // namespace caldera::raft
