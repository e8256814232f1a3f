// Disaster recovery of the metadata. See docs/disaster-recovery.md.
#pragma once

#include "management/recovery/recovery_plan.h"

namespace caldera::management {

// Starts the generation of `plan`, and returns once the cluster serves. After a failure, make a new
// plan: it includes the groups that this one has left unfinished.
Task<Status> execute_recovery(Context context, RecoveryPlan plan);

// Lets the storage nodes delete what the recovered metadata does not reference. Succeeds if
// reclamation is not suspended.
Task<Status> resume_reclamation(Context context);

}  // namespace caldera::management
