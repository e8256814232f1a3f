#pragma once

#include "metadata/cluster/cluster_context.h"

namespace caldera {

// Commits the revocations that the witnesses have stored, and that the recovered state lacks. Fails
// with kBusy unless a quorum of them answers.
Task<Status> recover_revocations(ClusterContext context);

}  // namespace caldera
