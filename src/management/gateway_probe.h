// Checks whether NBD clients on this host can reach a gateway.
#pragma once

#include <string>

#include "runtime/network.h"

namespace caldera::management {

// Fails with kUnavailable if `nbd_address` accepts no connection, or if it is a Unix socket or a
// loopback address and `rpc_address` belongs to another host. The hypervisors of a fleet usually
// have the same socket path, so a connection to it does not show which gateway has answered.
Task<Status> probe_gateway(Network& network, std::string nbd_address, std::string rpc_address);

}  // namespace caldera::management
