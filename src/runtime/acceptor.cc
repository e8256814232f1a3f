#include "runtime/acceptor.h"

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

// All nodes connect to a new leader at once. Their TLS handshakes, in one loop iteration, would
// delay its heartbeats beyond the election timeout.
constexpr uint64_t kAcceptsPerLoopIteration = 4;

// `spawn_handler` takes each Stream. After an error, `release_descriptor()` returns whether it has
// closed a connection.
Task<> run_accept_loop(Listener& listener, auto spawn_handler, auto release_descriptor) {
  for (uint64_t accept_count = 0;; ++accept_count) {
    if (accept_count % kAcceptsPerLoopIteration == 0) {
      co_await yield_to_loop();
    }
    Result<std::unique_ptr<Stream>> stream = co_await listener.accept();
    if (stream) {
      spawn_handler(*std::move(stream));
    } else if (!release_descriptor()) {
      log_warning("connection not accepted",
                  {{"address", listener.get_address()}, {"error", stream.error()}});
      co_await sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace

Task<> accept_connections(Listener& listener, ConnectionScope& handlers,
                          AuthenticatingHandler handler, AcceptLimit limit) {
  const auto count_drop = [&] {
    if (limit.dropped_connections != nullptr) {
      limit.dropped_connections->add();
    }
  };
  const auto spawn_handler = [&](std::unique_ptr<Stream> stream) {
    if (handlers.size() >= limit.max_handler_count) {
      count_drop();
      if (!handlers.evict_connection()) {
        return;
      }
    }
    const std::string peer_name = stream->get_peer_name();
    handlers.spawn(peer_name, [&handler, stream = std::move(stream)](auto callback) mutable {
      return handler(std::move(stream), std::move(callback));
    });
  };
  co_await run_accept_loop(listener, spawn_handler, [&] {
    const bool has_evicted = handlers.evict_connection();
    if (has_evicted) {
      count_drop();
    }
    return has_evicted;
  });
}

Task<> accept_connections(Listener& listener, TaskScope& handlers, StreamHandler handler) {
  co_await run_accept_loop(
      listener, [&](std::unique_ptr<Stream> stream) { handlers.spawn(handler(std::move(stream))); },
      [] { return false; });
}

}  // namespace caldera
