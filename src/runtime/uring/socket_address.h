#pragma once

#include <sys/socket.h>

#include <vector>

#include "runtime/network.h"

namespace caldera::uring {

// An address in the kernel's representation.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int get_family() const { return storage.ss_family; }

  // Requires an IP address.
  void set_port(uint16_t port);
};

using SocketAddressList = std::vector<SocketAddress>;

// Converts an IP address or a Unix socket path. Fails for a host name.
Result<SocketAddressList> convert_numeric_address(const Address& address);

// Also accepts a host name, for which it blocks the thread. The result is never empty.
Result<SocketAddressList> resolve_address_blocking(const Address& address);

// Returns the numeric form of an IP socket address.
Address convert_to_address(const SocketAddress& address);

}  // namespace caldera::uring
