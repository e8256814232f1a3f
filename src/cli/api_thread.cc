#include "cli/api_thread.h"

#include "api/http_server.h"
#include "api/service.h"
#include "cli/files.h"
#include "cli/secure_loop.h"

namespace caldera::cli {

ApiThread::~ApiThread() {
  if (loop_ != nullptr) {
    loop_->post([this] { stop_requested_.notify_all(); });
  }
}

Status ApiThread::start(const NodeConfig& node, const ApiConfig& config) {
  thread_ = std::jthread([=, this] {
    if (Status status = serve_api(node, config); !status) {
      started_.set_value(std::move(status));
    }
  });
  return started_.get_future().get();
}

Status ApiThread::serve_api(const NodeConfig& node, const ApiConfig& config) {
  RETURN_IF_ERROR(ensure_directory(config.audit_log_path.parent_path()));
  ASSIGN_OR_RETURN(const SecureLoop secure,
                   SecureLoop::create(node.access.credentials_path, node.source_host));
  ASSIGN_OR_RETURN(const auto credentials, rpc::load_credentials(node.access.credentials_path));
  ASSIGN_OR_RETURN(const auto https,
                   rpc::TlsNetwork::create(secure.loop->get_network(), credentials,
                                           rpc::ClientCertificates::kNotRequested));
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, https->listen(config.address));
  api::Service service(secure.get_runtime(), {.metadata_addresses = node.access.metadata_addresses,
                                              .tokens = config.tokens,
                                              .audit_log_path = config.audit_log_path});
  TaskScope server;
  server.spawn(api::serve_http(std::move(listener),
                               std::bind_front(&api::Service::handle_request, &service)));
  log_info("api started: address={}", config.address);
  loop_ = secure.loop.get();
  started_.set_value({});
  secure.loop->run(wait_until_stopped());
  return {};
}

Task<> ApiThread::wait_until_stopped() { co_await stop_requested_.wait(); }

}  // namespace caldera::cli
