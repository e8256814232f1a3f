// Passes a client's connection on to another NBD server.
#pragma once

#include <memory>

#include "nbd/handshake.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

// Connects to `address`, and repeats the negotiation in `handshake` up to its pending option. The
// first unread bytes of the result are the reply to that option. It uses TLS if `start_tls`
// is set, and has no timeout.
Task<Result<std::unique_ptr<Stream>>> replay_handshake(Network& network, Address address,
                                                       Handshake handshake, TlsStarter start_tls);

// Copies bytes in both directions until either Stream ends.
Task<> relay_streams(Stream& client, Stream& server);

}  // namespace caldera::nbd
