// Queries about the Unix sockets of any process in this network namespace.
#pragma once

#include <cstdint>
#include <optional>

namespace caldera::cli {

// Returns the inode number of the peer of the socket with number `inode`, or 0 if it has no peer.
// Returns nullopt if no such socket is open, or if the query fails.
std::optional<uint32_t> find_peer_socket(uint32_t inode);

}  // namespace caldera::cli
