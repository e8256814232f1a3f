// The steps that the operations on volumes and on the trash share.
#pragma once

#include <span>

#include "management/context.h"
#include "protocol/cluster_management.pb.h"

namespace caldera::management {

// Applies the change in `prototype` to `names`, as one cluster operation for each batch. The clones
// of a volume's current contents are one batch.
Task<Status> change_volumes(Context context, std::span<const std::string> names,
                            proto::ChangeVolumesRequest prototype);

// kConflict: a volume is protected, or it or one of its snapshots is attached. Of a repeated
// operation, it only validates `names`.
Task<Status> check_volumes_deletable(Context context, std::vector<std::string> names);

}  // namespace caldera::management
