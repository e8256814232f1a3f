#pragma once

#include "api/service.h"
#include "cli/config/node_config.h"
#include "rpc/tls_loop.h"

namespace caldera::cli {

// Serves the HTTPS API from start() until destruction.
class ApiServer {
 public:
  ApiServer(const rpc::TlsLoop& tls, rpc::Credentials credentials, const ClusterAccess& access,
            const ApiConfig& config);

  Status start();

 private:
  Network& transport_;
  rpc::Credentials credentials_;
  Address address_;
  std::unique_ptr<Network> https_;
  api::Service service_;
  TaskScope tasks_;
};

}  // namespace caldera::cli
