#pragma once

#include <functional>
#include <memory>

#include "nbd/handshake.h"
#include "runtime/tls_starter.h"

namespace caldera {

using ConnectionHandler = std::function<Task<>(std::unique_ptr<Stream>, nbd::Handshake)>;

// Accepts NBD clients until it is cancelled, and passes each to `handler` once it names an export.
// If `start_tls` is set, clients must use TLS. At the limit of unfinished handshakes, a new client
// replaces the oldest of the host that has the most.
Task<> accept_nbd_clients(std::unique_ptr<Listener> listener, ConnectionHandler handler,
                          TlsStarter start_tls = {});

}  // namespace caldera
