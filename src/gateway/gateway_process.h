#pragma once

#include <vector>

#include "gateway/options.h"
#include "rpc/credentials.h"

namespace caldera {

struct GatewayProcessOptions {
  GatewayOptions gateway;
  rpc::Credentials credentials;
  std::string source_host;             // For outgoing connections. Empty: any.
  Address rpc_address;                 // Serves the counters.
  std::vector<Address> nbd_addresses;  // TCP addresses and Unix sockets.
  Address advertised_nbd_address;      // The address in URIs.
  bool requires_nbd_tls = false;       // On the TCP addresses.
  size_t thread_count = 0;             // 0: derived from the number of cores.
};

// Runs a gateway on its own threads until SIGTERM or SIGINT, and then releases its volumes.
Status run_gateway_process(GatewayProcessOptions options);

}  // namespace caldera
