// Saves and restores the index of a fragment store.
#pragma once

#include "storage/store_state.h"

namespace caldera::storage {

// Commits the identity and the index as a checkpoint, and releases the zones without live data.
// Serializes one part at a time, so the store keeps changing meanwhile.
Task<Status> write_checkpoint(StoreState& state);

// Rebuilds the identity, the index and the allocator from the checkpoint and the log. After damage
// to the log, keeps what precedes it. Fails with kCorrupt if the checkpoint is damaged.
Task<Status> recover_state(StoreState& state);

}  // namespace caldera::storage
