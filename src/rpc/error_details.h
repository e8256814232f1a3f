// The values of Error::detail that a failed call may have.
#pragma once

#include <string_view>

namespace caldera::rpc {

// With kUnavailable: the server and this release have no protocol version in common.
inline constexpr std::string_view kIncompatibleReleaseDetail = "incompatible release";

// With kUnavailable: the caller's credentials are revoked, or are those of another cluster.
inline constexpr std::string_view kRejectedCredentialsDetail = "rejected credentials";

// Part of the message of such an error, if another authority has signed the server's certificate.
inline constexpr std::string_view kForeignAuthorityMessage =
    "these credentials belong to another cluster than the peer's";

}  // namespace caldera::rpc
