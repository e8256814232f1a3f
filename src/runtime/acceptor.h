#pragma once

#include <functional>
#include <memory>

#include "base/counters.h"
#include "runtime/connection_scope.h"
#include "runtime/network.h"

namespace caldera {

using StreamHandler = std::function<Task<>(std::unique_ptr<Stream>)>;
using AuthenticatingHandler =
    std::function<Task<>(std::unique_ptr<Stream>, ConnectionScope::AuthenticationCallback)>;

struct AcceptLimit {
  // At this limit, or without a free file descriptor, an unauthenticated connection is evicted. If
  // none can be, a connection above the limit is closed.
  size_t max_handler_count = SIZE_MAX;

  const Counter* dropped_connections = nullptr;
};

// Spawns `handler` in `handlers` for each connection of `listener`, until it is cancelled. No
// handler starts before the next loop iteration.
Task<> accept_connections(Listener& listener, ConnectionScope& handlers,
                          AuthenticatingHandler handler, AcceptLimit limit);

// The same without a limit, for a listener that only trusted peers can reach.
Task<> accept_connections(Listener& listener, TaskScope& handlers, StreamHandler handler);

}  // namespace caldera
