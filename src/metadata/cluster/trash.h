#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Turns a request to move a volume to the trash into a plain rename. The times are the leader's,
// because its clock also decides on expiry.
void assign_trash_name(proto::ChangeVolumesRequest& request, uint32_t random_id);

// Deletes the volumes in the trash as they expire. Runs for one term as leader.
Task<> delete_expired_volumes(ClusterContext context);

}  // namespace caldera
