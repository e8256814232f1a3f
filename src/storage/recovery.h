#pragma once

#include "storage/store_state.h"

namespace caldera::storage {

// Rebuilds `state` and the allocator from the checkpoint and the log, without the fragments whose
// records are lost. Writes nothing if it fails with kUnsupported or kCorrupt: a record then has a
// valid checksum, but is unknown or malformed.
Task<Status> recover_state(StoreState& state);

}  // namespace caldera::storage
