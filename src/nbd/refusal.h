// A gateway ends its ERR_POLICY message with the tag of its cluster, which is also the start of its
// volumes' serial numbers. So a client can tell a revocation from another cluster's refusal.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::nbd {

std::string append_cluster_tag(std::string_view message, std::string_view cluster_tag);

// Returns an empty string if `serial` is too short.
std::string extract_cluster_tag(std::string_view serial);

enum class RefusalSource {
  kNone,     // The error is no ERR_POLICY.
  kUnknown,  // The client knows no tag, or the server sends none, like releases up to 0.4.0.
  kOwnCluster,
  kOtherCluster,
};

// `error` is that of a handshake. `cluster_tag` is the client's, and may be empty.
RefusalSource classify_refusal(const Error& error, std::string_view cluster_tag);

}  // namespace caldera::nbd
