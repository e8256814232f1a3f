// A volume group declares the disks of one VM. Whenever one command or schedule gives several of
// its volumes a snapshot of one name, they get it at one instant.
#pragma once

#include <string>
#include <vector>

#include "management/context.h"

namespace caldera::management {

struct VolumeGroup {
  std::string name;
  std::vector<std::string> volumes;
};

// Creates the group, or replaces its members. kConflict: a volume is in another group.
Task<Status> set_volume_group(Context context, VolumeGroup group);

// Its volumes stay.
Task<Status> delete_volume_group(Context context, std::string name);

// Sorted by name.
Task<Result<std::vector<VolumeGroup>>> list_volume_groups(Context context);

}  // namespace caldera::management
