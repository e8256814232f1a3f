#include "gateway/nbd_acceptor.h"

#include "base/log.h"
#include "nbd/server.h"
#include "runtime/acceptor.h"

namespace caldera {
namespace {

constexpr size_t kMaxHandshakeCount = 4096;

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
  ConnectionScope handshakes;
  co_await accept_connections(*listener, handshakes,
                              [&](std::unique_ptr<Stream> stream, const auto& /*callback*/) {
                                return run_handshake(std::move(stream), handler, start_tls);
                              },
                              {.max_handler_count = kMaxHandshakeCount});
}

}  // namespace caldera
