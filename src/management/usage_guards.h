// Checks that keep an operator from interrupting a guest by mistake. `--force` skips them.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

// kConflict: one of the volumes `names` has an open connection that has written, or its gateway is
// up and does not answer. Waits for a connection that is closing, and for a failed gateway to count
// as down.
Task<Status> check_no_writer_connected(Context context, std::vector<std::string> names);

// kConflict: a volume is attached at one of the nodes `names`, or at a gateway group that has no
// other member.
Task<Status> check_no_volume_attached(Context context, std::vector<std::string> names);

}  // namespace caldera::management
