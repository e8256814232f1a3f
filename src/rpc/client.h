#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>

#include "rpc/method.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace caldera::rpc {

// Each lane to a server has its own connection, so bulk transfers do not delay foreground requests.
// kControl is for heartbeats, views and commands, which thousands of clients send to one server.
// Its connections stay open while that server is overloaded, so no TLS handshake is repeated.
enum class Lane { kForeground, kBulk, kControl };

struct CallOptions {
  Duration timeout = 5s;
  Lane lane = Lane::kForeground;
};

// Calls any number of servers. Connections open on first use and close when idle or unresponsive.
// Requests on one lane to one address reach the handlers in the order in which the calls started.
// A request is never sent twice.
class Client {
 public:
  explicit Client(Runtime runtime);
  ~Client();

  // Returns the handler's result, or kUnavailable or kTimeout, whose outcome is unknown. `address`
  // and `request` are used only until the first suspension.
  template <typename Request, typename Response>
  Task<Result<Received<Response>>> call(const Address& address, Method<Request, Response> method,
                                        const Request& request, BufferChain payload = {},
                                        CallOptions options = {}) {
    Received<Response> response;
    CO_ASSIGN_OR_RETURN(response.payload,
                        co_await call_untyped(address, method.id, request, std::move(payload),
                                              options, response.body));
    co_return response;
  }

  // Sends a request that has no response. It is dropped if the connection fails or is congested.
  template <typename Request>
  void notify(const Address& address, Method<Request, void> method, const Request& request,
              BufferChain payload = {}, Lane lane = Lane::kForeground) {
    notify_untyped(address, method.id, request, std::move(payload), lane);
  }

  // Whether a call would use an existing connection, and so start no TLS handshake.
  bool has_connection(const Address& address, Lane lane) const;

  // Absent unless the server has answered on a connection that is still open.
  std::optional<Identity> get_server_identity(const Address& address, Lane lane) const;

 private:
  class Pool;

  Task<Result<Buffer>> call_untyped(const Address& address, uint16_t method_id,
                                    const google::protobuf::MessageLite& request,
                                    BufferChain payload, CallOptions options,
                                    google::protobuf::MessageLite& response);
  void notify_untyped(const Address& address, uint16_t method_id,
                      const google::protobuf::MessageLite& request, BufferChain payload, Lane lane);

  std::unique_ptr<Pool> pool_;
};

}  // namespace caldera::rpc
