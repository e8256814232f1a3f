#pragma once

#include <functional>
#include <memory>

#include "runtime/network.h"

namespace caldera {

// Starts one side of TLS on an open connection, and returns the encrypted Stream. Its reads report
// a failed handshake. Any thread may call it.
using TlsStarter = std::function<std::unique_ptr<Stream>(std::unique_ptr<Stream> transport)>;

}  // namespace caldera
