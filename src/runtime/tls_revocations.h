#pragma once

#include "runtime/tls_starter.h"

namespace caldera {

// Returns a client that also refuses the servers that `network` knows as revoked. Only the thread
// of `network` may call it.
inline TlsStarter apply_revocations(TlsStarter start_tls, const Network& network) {
  if (!start_tls) {
    return {};
  }
  return [start_tls = std::move(start_tls), &network](std::unique_ptr<Stream> transport,
                                                      const TlsServerRequirements& server) {
    return start_tls(std::move(transport), {server.host, network.get_revocations()});
  };
}

}  // namespace caldera
