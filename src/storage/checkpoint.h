// Saves the index of a fragment store.
#pragma once

#include "storage/store_state.h"

namespace caldera::storage {

// Commits the identity and the index as a checkpoint, and releases the zones without live data.
// Serializes one part at a time, so the store keeps changing meanwhile.
Task<Status> write_checkpoint(StoreState& state);

}  // namespace caldera::storage
