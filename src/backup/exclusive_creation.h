// Creates a manifest at most once in a store that ignores If-None-Match, as Ceph 16 does in a
// versioned bucket.
//
// The writers agree on its contents with single-decree Paxos, in which the store's consistent
// listing replaces the acceptors. So every write of the manifest has the same plaintext. A writer
// may thereby complete the creation of one that has failed. See tests/model/manifest_ballots.pml.
#pragma once

#include "backup/repository.h"

namespace caldera::backup {

// Fails with kAlreadyExists if the manifest `sequence` has other contents than `plaintext`, or
// existed before, or a higher one does.
Task<Status> create_manifest_by_ballot(Repository& repository, uint64_t volume_id,
                                       uint64_t sequence, std::string plaintext);

}  // namespace caldera::backup
