// Routes a connection to the member of a gateway group that holds its attachment.
#pragma once

#include "nbd/server.h"

namespace caldera {

// While `open_device` reports that another member holds the export of `handshake`, relays `client`
// to that member. Returns true when `client` is to be closed: the relayed connection has ended, or
// the holder is unreachable. Returns false, with `client` untouched, if this member is to answer
// it. The relayed connection uses TLS if `start_tls` is set.
Task<bool> forward_to_holder(Network& network, const TlsStarter& start_tls, Stream& client,
                             const nbd::Handshake& handshake, nbd::DeviceOpener open_device);

}  // namespace caldera
