#include "gateway/nbd_acceptor.h"

#include "base/log.h"
#include "nbd/server.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

constexpr size_t kMaxHandshakeCount = 4096;
constexpr Duration kAcceptRetryDelay = 100ms;

Task<> run_handshake(std::unique_ptr<Stream> stream, const ConnectionHandler& handler,
                     const TlsStarter& start_tls) {
  if (auto handshake = co_await (start_tls ? nbd::begin_tls_handshake(stream, start_tls)
                                           : nbd::begin_handshake(*stream))) {
    co_await handler(std::move(stream), *std::move(handshake));
  } else {
    log_debug("NBD handshake ended",
              {{"peer", stream->get_peer_name()}, {"error", handshake.error()}});
  }
}

}  // namespace

Task<> accept_nbd_clients(std::unique_ptr<Listener> listener, ConnectionHandler handler,
                          TlsStarter start_tls) {
  TaskScope handshakes;
  while (true) {
    if (auto stream = co_await listener->accept()) {
      handshakes.spawn(run_handshake(*std::move(stream), handler, start_tls));
    } else {
      log_warning("NBD client not accepted", {{"error", stream.error()}});
      co_await sleep_for(kAcceptRetryDelay);
    }
    while (handshakes.size() >= kMaxHandshakeCount) {
      co_await handshakes.wait_for_next();
    }
  }
}

}  // namespace caldera
