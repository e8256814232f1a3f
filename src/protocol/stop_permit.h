// The identifiers of stop permits, in SetMaintenanceRequest.
#pragma once

#include <cstdint>

namespace caldera {

// Set in the ID of a permit whose holder has failed. An end with such an ID removes no permit: it
// sets the flag in the permit that has the remaining bits.
inline constexpr uint64_t kAbandonedPermitFlag = uint64_t{1} << 63;

}  // namespace caldera
