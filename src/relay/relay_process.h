#pragma once

#include "relay/relay_files.h"

namespace caldera::relay {

// Serves the socket of `relay`. It returns only while no client is connected: after SIGTERM or
// SIGINT, or once the attachment is revoked, in which case it also removes the relay's files.
Status run_relay(const Relay& relay);

}  // namespace caldera::relay
