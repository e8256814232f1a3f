// Serves a local client from a gateway, and hides every fault that ends by itself: the client's
// connection stays open, and its requests wait.
#pragma once

#include "nbd/uri.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

struct RelayTarget {
  Uri uri;
  TlsStarter start_tls;  // Required if `uri` uses TLS.
};

// Returns the target for the export name that the local client has asked for.
using RelayTargetFinder = std::function<Result<RelayTarget>(const std::string& export_name)>;

// Returns when `client` ends its connection. It has its own connection to the target, so that the
// gateway tells clients apart. A write that gets ENOSPC is repeated until there is space.
Task<Status> relay_client(Network& network, Stream& client, RelayTargetFinder find_target);

// Whether the server of `target` answers, and refuses the export as revoked.
Task<bool> is_target_revoked(Network& network, RelayTarget target);

}  // namespace caldera::nbd
