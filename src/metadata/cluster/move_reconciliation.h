// The steps of a recovery for the moves between shards. Both require that no operation is
// unfinished, and that none begins. After an error, both must be repeated.
#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Returns whether any shard has format version 4 or later, and so may have moved a volume.
Task<Result<bool>> wait_for_pending_exports(const ClusterContext& context);

// Gives each copy of a volume its own identifier, a recovered shard the volumes whose import it has
// lost, and each attachment its redirects. Afterwards no request of an earlier move has an effect,
// so listings see each volume and each pin where it stays.
Task<Status> reconcile_moves(const ClusterContext& context);

}  // namespace caldera
