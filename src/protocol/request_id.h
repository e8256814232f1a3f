// The identifiers that make a management request apply at most once, to the objects that it meant.
//
// From format version 3 on, an identifier starts with a prefix that holds a request index: an index
// of the cluster group's log, reserved before the request was first sent. A group refuses an
// unknown identifier once it has evicted the record of one with an equal or higher index. A request
// also does not see an object that got its name at a higher index.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera {

// This copy of the request was not applied, and no later one will be. An earlier one may have been.
inline constexpr ErrorCode kRequestExpired = ErrorCode::kSessionClosed;

// `nonce` separates the requests of histories that have reserved the same index.
std::string make_request_prefix(uint64_t request_index, uint64_t nonce);

// These return an empty string and 0 if `request_id` has no prefix.
std::string_view get_request_prefix(std::string_view request_id);
uint64_t get_request_index(std::string_view request_id);

// Whether `index` is known to follow the start of the request.
constexpr bool is_after_request(uint64_t index, uint64_t request_index) {
  return request_index != 0 && index > request_index;
}

// Checks a request that has no record. `evicted_index` is the highest request index among the
// evicted records, and `is_closed` whether its operation has been answered. Fails with
// kRequestExpired.
Status check_request_unexpired(uint64_t request_index, uint64_t evicted_index, bool is_closed);

// Returns the SHA-256 digest of the contents of a request.
std::string compute_fingerprint(const std::string& description);

}  // namespace caldera
