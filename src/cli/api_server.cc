#include "cli/api_server.h"

#include "api/http_server.h"
#include "base/log.h"

namespace caldera::cli {

ApiServer::ApiServer(const rpc::TlsLoop& tls, rpc::Credentials credentials,
                     const ClusterAccess& access, const ApiConfig& config)
    : transport_(tls.loop->get_network()),
      credentials_(std::move(credentials)),
      address_(config.address),
      service_(tls.get_runtime(), {.metadata_addresses = access.metadata_addresses,
                                   .tokens = config.tokens,
                                   .audit_log_path = config.audit_log_path}) {}

Status ApiServer::start() {
  ASSIGN_OR_RETURN(https_, rpc::TlsNetwork::create(transport_, credentials_,
                                                   rpc::ClientCertificates::kNotRequested));
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, https_->listen(address_));
  tasks_.spawn(api::serve_http(std::move(listener),
                               std::bind_front(&api::Service::handle_request, &service_)));
  log_info("api started", {{"address", address_}});
  return {};
}

}  // namespace caldera::cli
