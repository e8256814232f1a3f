#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "rpc/tls_network.h"
#include "runtime/uring/event_loop.h"

namespace caldera::cli {

// The calling thread's event loop, with TLS on every connection.
struct SecureLoop {
  // `source_host` is the local address of outgoing connections, or empty for any.
  static Result<SecureLoop> create(const std::filesystem::path& credentials_path,
                                   std::string source_host = {});

  Runtime get_runtime() const { return {*network, loop->get_random()}; }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<rpc::TlsNetwork> network;
};

}  // namespace caldera::cli
