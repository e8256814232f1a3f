#pragma once

#include <functional>
#include <memory>

#include "runtime/network.h"

namespace caldera {

// The server that a TLS client accepts. A TLS server ignores it.
struct TlsServerRequirements {
  std::string host;  // A DNS name or an IP address that its certificate names.
  Revocations revocations;
};

// Starts one side of TLS on an open connection, and returns the encrypted Stream. Its reads report
// a failed handshake. Any thread may call it.
using TlsStarter = std::function<std::unique_ptr<Stream>(std::unique_ptr<Stream> transport,
                                                         const TlsServerRequirements& server)>;

}  // namespace caldera
