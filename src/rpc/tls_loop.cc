#include "rpc/tls_loop.h"

namespace caldera::rpc {

Result<TlsLoop> TlsLoop::create(const Credentials& credentials, std::string source_host) {
  ASSIGN_OR_RETURN(auto loop, EventLoop::create({.source_host = std::move(source_host)}));
  ASSIGN_OR_RETURN(auto network, TlsNetwork::create(loop->get_network(), credentials));
  return TlsLoop{std::move(loop), std::move(network)};
}

}  // namespace caldera::rpc
