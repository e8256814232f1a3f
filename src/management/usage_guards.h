// Checks that keep an operator from interrupting a guest by mistake. `--force` skips them.
#pragma once

#include <string>
#include <vector>

#include "management/targets.h"
#include "protocol/export_name.h"

namespace caldera::management {

// kConflict: one of the volumes `names` has an open connection that has written, or its gateway is
// up and does not answer. Waits for a connection that is closing, and for a failed gateway to count
// as down.
Task<Status> check_no_writer_connected(Context context, std::vector<std::string> names);

// kConflict: one of the volumes `targets` has an owner that is not disconnected, and that is
// `client` if one is given. Waits for the release of an owner that has just closed.
Task<Status> check_no_active_owner(Context context, const Targets& targets,
                                   std::optional<ClientId> client = {});

// kConflict: a volume is attached at one of the nodes `names`, or at a gateway group that has no
// other member.
Task<Status> check_no_volume_attached(Context context, std::vector<std::string> names);

}  // namespace caldera::management
