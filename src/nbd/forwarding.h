// Passes a client's connection on to another NBD server.
#pragma once

#include <memory>

#include "nbd/handshake.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

// Connects to `address`, and repeats the negotiation in `handshake` up to its pending option. The
// first unread bytes of the result are the reply to that option. It uses TLS if `start_tls`
// is set. It has no timeout, and does not finish on a path that drops large packets.
Task<Result<std::unique_ptr<Stream>>> replay_handshake(Network& network, Address address,
                                                       Handshake handshake, TlsStarter start_tls);

// Copies bytes in both directions until `server` ends. The end of `client` is passed on to it, so a
// client that shuts down its output after DISC still gets the outstanding replies. Every other end
// resets `server`.
Task<> relay_streams(Stream& client, Stream& server);

}  // namespace caldera::nbd
