#pragma once

#include <sys/socket.h>

#include <map>
#include <vector>

#include "runtime/future.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// An address in the kernel's representation.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int get_family() const { return storage.ss_family; }
};

using SocketAddressList = std::vector<SocketAddress>;

// Converts an IP address or a Unix socket path. Fails for a host name.
Result<SocketAddressList> convert_numeric_address(const Address& address);

// Also accepts a host name, for which it blocks the thread. The result is never empty.
Result<SocketAddressList> resolve_address_blocking(const Address& address);

// Returns the numeric form of an IP socket address.
Address convert_to_address(const SocketAddress& address);

// Resolves host names without blocking the loop. Concurrent requests for one address share a
// lookup, which outlives their cancellation, and whose result is reused for a short time.
class Resolver {
 public:
  explicit Resolver(Ring& ring) : ring_(ring) {}

  Task<Result<SocketAddressList>> resolve_address(const Address& address);

 private:
  Task<> run_lookup(Address address, Future<Result<SocketAddressList>> future);

  Ring& ring_;
  std::map<Address, Future<Result<SocketAddressList>>> lookups_;
  TaskScope scope_;
};

}  // namespace caldera::uring
