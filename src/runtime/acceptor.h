#pragma once

#include <functional>
#include <memory>

#include "base/counters.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"

namespace caldera {

using StreamHandler = std::function<Task<>(std::unique_ptr<Stream>)>;

struct AcceptLimit {
  size_t max_handler_count = SIZE_MAX;

  // At the limit, or without a free file descriptor, the oldest handler is cancelled if this is
  // set. Otherwise a connection above the limit is closed.
  bool evicts_oldest = false;

  const Counter* dropped_connections = nullptr;
};

// Spawns `handler` in `handlers` for each connection of `listener`, until it is cancelled. No
// handler starts before the next loop iteration.
Task<> accept_connections(Listener& listener, TaskScope& handlers, StreamHandler handler,
                          AcceptLimit limit = {});

}  // namespace caldera
