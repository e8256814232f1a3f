#pragma once

#include "metadata/cluster/cluster_time.h"
#include "protocol/trash.pb.h"

namespace caldera {

// Turns a request to move a volume to the trash into a plain rename.
void assign_trash_name(proto::ChangeVolumesRequest& request, ClusterTime time, uint32_t random_id);

// See methods::kFindTrashNames.
Result<proto::FindTrashNamesResponse> find_trash_names(const VolumeDirectory& directory,
                                                       const proto::FindTrashNamesRequest& request);

// Deletes the volumes in the trash as they expire. Runs for one term as leader.
Task<> delete_expired_volumes(ClusterContext context);

}  // namespace caldera
