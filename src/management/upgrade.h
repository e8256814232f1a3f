#pragma once

#include "management/context.h"

namespace caldera::management {

// Activates kNewestFormatVersion in the cluster group and in every shard. It succeeds if they have
// that version already. Fails with kConflict if a node is down, or runs an older release.
Task<Status> finalize_upgrade(Context context);

}  // namespace caldera::management
