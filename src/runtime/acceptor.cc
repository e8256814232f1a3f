#include "runtime/acceptor.h"

#include "base/log.h"

namespace caldera {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

// All nodes connect to a new leader at once. Their TLS handshakes, in one loop iteration, would
// delay its heartbeats beyond the election timeout.
constexpr uint64_t kAcceptsPerLoopIteration = 4;

// An error of accept() never evicts this many newest handlers, so that they have time to finish.
constexpr size_t kMinRetainedHandlerCount = 64;

}  // namespace

Task<> accept_connections(Listener& listener, TaskScope& handlers, StreamHandler handler,
                          AcceptLimit limit) {
  for (uint64_t accept_count = 0;; ++accept_count) {
    if (accept_count % kAcceptsPerLoopIteration == 0) {
      co_await yield_to_loop();
    }
    Result<std::unique_ptr<Stream>> stream = co_await listener.accept();
    if (!stream && !(limit.evicts_oldest && handlers.size() > kMinRetainedHandlerCount)) {
      log_warning("connection not accepted",
                  {{"address", listener.get_address()}, {"error", stream.error()}});
      co_await sleep_for(kAcceptRetryDelay);
      continue;
    }
    if (!stream || handlers.size() >= limit.max_handler_count) {
      if (limit.dropped_connections != nullptr) {
        limit.dropped_connections->add();
      }
      if (limit.evicts_oldest) {
        handlers.cancel_oldest();
      }
    }
    if (stream && handlers.size() < limit.max_handler_count) {
      handlers.spawn(handler(*std::move(stream)));
    }
  }
}

}  // namespace caldera
