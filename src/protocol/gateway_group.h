// The groups within which an attachment moves between gateways. Gateways without a configured group
// form default groups, whose names no gateway or configured group can have.
#pragma once

#include <string>
#include <string_view>

namespace caldera {
namespace proto {
class ServiceHeartbeatRequest;
}

inline constexpr std::string_view kDefaultTlsGroup = "(default with TLS)";

// Whether `address` is a Unix socket or a loopback address.
bool is_host_local_address(std::string_view address);

// Returns the empty string if other hosts cannot reach the gateway at `nbd_address`.
std::string get_default_group(std::string_view nbd_address, std::string_view rpc_address,
                              bool requires_tls);

inline bool is_default_group(std::string_view group) { return group.starts_with('('); }

// Returns the configured group of `gateway`, or else its default group.
std::string get_failover_group(const proto::ServiceHeartbeatRequest& gateway);

}  // namespace caldera
