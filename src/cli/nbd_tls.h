#pragma once

#include "cli/command.h"
#include "runtime/tls_starter.h"

namespace caldera::cli {

// Returns the client side of NBD over TLS, which trusts the cluster of `options.config_path`.
Result<TlsStarter> load_nbd_tls_starter(const GlobalOptions& options);

}  // namespace caldera::cli
