#pragma once

#include <functional>
#include <memory>
#include <string>

#include "rpc/tls_network.h"
#include "runtime/executor.h"
#include "runtime/uring/event_loop.h"

namespace caldera::rpc {

// The calling thread's event loop, with TLS for traffic between nodes.
struct TlsLoop {
  // `source_host` is the local address of outgoing connections, or empty for any.
  static Result<TlsLoop> create(const Credentials& credentials, std::string source_host = {});

  Runtime get_runtime() const { return {*network, loop->get_random()}; }
  Executor get_executor() const { return std::bind_front(&EventLoop::post, loop.get()); }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<TlsNetwork> network;
};

}  // namespace caldera::rpc
