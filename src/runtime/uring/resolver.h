#pragma once

#include <map>
#include <set>
#include <string>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/uring/ring.h"
#include "runtime/uring/socket_address.h"

namespace caldera::uring {

// Resolves host names without blocking the loop. Concurrent requests for one name share a lookup,
// which outlives their cancellation, and whose result is reused for a short time. If a lookup fails
// or is slow, the result is the last one that any thread of the process has obtained.
class Resolver {
 public:
  explicit Resolver(Ring& ring) : ring_(ring) {}

  Task<Result<SocketAddressList>> resolve_address(const Address& address);

  // See Network::prefetch_address(). The lookups run one at a time, until each has succeeded.
  void prefetch_address(const Address& address);

 private:
  struct Lookup {
    Instant start_time = get_time();
    Future<Status> status;
  };

  Lookup start_lookup(const std::string& host);
  Task<> run_lookup(std::string host, Future<Status> status);
  Task<> run_prefetches();

  Ring& ring_;
  std::map<std::string, Lookup> lookups_;
  std::set<std::string> prefetch_hosts_;
  TaskScope scope_;
};

}  // namespace caldera::uring
