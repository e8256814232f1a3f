// Makes volumes independent of the snapshots that they were cloned from or rolled back to.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

// Has the workers copy what the volumes inherit, attached or not. It continues after any fault, and
// has no effect on a volume without a parent.
Task<Status> start_flattening(Context context, std::vector<std::string> names);

// Returns once none of the volumes is being flattened.
Task<Status> wait_until_flattened(Context context, std::vector<std::string> names);

// The same, but it also flattens what a volume inherits through a move between shards, which leaves
// a running flattening behind with the volume's previous map.
Task<Status> complete_flattening(Context context, std::vector<std::string> names);

}  // namespace caldera::management
