#include "cli/secure_loop.h"

namespace caldera::cli {

Result<SecureLoop> SecureLoop::create(const std::filesystem::path& credentials_path,
                                      std::string source_host) {
  ASSIGN_OR_RETURN(const rpc::Credentials credentials, rpc::load_credentials(credentials_path));
  ASSIGN_OR_RETURN(auto loop, EventLoop::create({.source_host = std::move(source_host)}));
  ASSIGN_OR_RETURN(auto network, rpc::TlsNetwork::create(loop->get_network(), credentials));
  return SecureLoop{std::move(loop), std::move(network)};
}

}  // namespace caldera::cli
