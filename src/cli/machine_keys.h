#pragma once

#include <span>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace caldera::cli {

// Returns the canonical form of the first IP address of `address`, or of its host name if that does
// not resolve. Blocks the thread.
std::string resolve_canonical_host(const Address& address);

// Returns the `machine_keys` of a StorageHeartbeatRequest. A loopback address stands for a machine
// of its own, and for none if the node has an explicit `host`.
std::vector<uint64_t> make_machine_keys(std::string_view boot_id, const std::string& advertised_ip,
                                        std::span<const std::string> interface_ips,
                                        bool has_explicit_host);

// Calls make_machine_keys() with the values of this process's kernel and network namespace.
std::vector<uint64_t> detect_machine_keys(const Address& advertised_address,
                                          bool has_explicit_host);

}  // namespace caldera::cli
