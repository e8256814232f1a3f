#pragma once

#include "management/check.h"

namespace caldera::management {

// Reads every chunk of `shard`, and adds those whose parity does not match their data to `report`,
// as one corrupt fragment each. Fragments that cannot be read are left to the inventory check.
Task<Status> check_shard_parity(Context context, ShardId shard, CheckReport& report);

}  // namespace caldera::management
