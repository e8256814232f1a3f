// The identifiers of stop permits, in SetMaintenanceRequest.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "protocol/request_id.h"

namespace caldera {

// Set in the ID of a permit whose holder has failed. An end with such an ID removes no permit: it
// sets the flag in the permit that has the remaining bits.
inline constexpr uint64_t kAbandonedPermitFlag = uint64_t{1} << 63;

// Set in the ID of an operator's permit, whose other bits identify the operator. An end with such
// an ID applies to the named nodes only. It removes that operator's permits, the abandoned ones,
// and permit 0, which has no known holder.
inline constexpr uint64_t kOperatorPermitFlag = uint64_t{1} << 62;

// Also set if the operator has selected a rack. A node that joins the rack inherits the permit.
inline constexpr uint64_t kRackPermitFlag = uint64_t{1} << 61;

// Returns an ID without flags that is not 0.
inline uint64_t derive_permit_id(const std::string& holder) {
  return (load_record<uint64_t>(to_bytes(compute_fingerprint(holder))) | 1) & (kRackPermitFlag - 1);
}

}  // namespace caldera
