#pragma once

#include "cli/command.h"
#include "runtime/tls_starter.h"

namespace caldera::cli {

// Returns the PEM text of the authority in the credentials of `options.config_path`.
Result<std::string> load_authority_certificate(const GlobalOptions& options);

// Returns the client side of NBD over TLS, which trusts the cluster of `options.config_path`.
Result<TlsStarter> load_nbd_tls_starter(const GlobalOptions& options);

}  // namespace caldera::cli
