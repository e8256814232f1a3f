#pragma once

#include "management/inventory_check.h"

namespace caldera::management {

// Adds the volumes and snapshots with unreadable blocks to `report`. It reads only the objects that
// have lost rows, or more than 3 fragments that their shard or `defects` knows to be unusable.
Task<Status> find_unreadable_disks(Context context, const InventoryDefects& defects,
                                   size_t max_range_count, CheckReport& report);

}  // namespace caldera::management
