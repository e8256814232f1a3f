#pragma once

#include <google/protobuf/message_lite.h>

#include <concepts>
#include <functional>
#include <memory>
#include <type_traits>

#include "rpc/method.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace caldera::rpc {

struct ServerOptions {
  // Closes every connection until Network::are_revocations_loaded(). For a role without a disk.
  bool requires_revocations = false;

  size_t max_connection_count = 32768;

  // A request beyond this many running handlers of its connection fails with kOverloaded.
  size_t max_requests_per_connection = 16384;

  // The total size of the requests above 4 KiB that are being received or handled. A request that
  // does not fit pauses its connection, and fails with kOverloaded after `admission_timeout`.
  // Smaller requests are exempt, so long polls neither consume this budget nor wait for it.
  size_t max_request_bytes = 256 * kMiB;
  Duration admission_timeout = 2s;

  // A connection is not read while more response bytes than this wait to be sent on it.
  size_t max_queued_response_bytes = 16 * kMiB;

  // How long a connection may deliver no byte: before its first frame, which includes the TLS
  // handshake; inside a frame; and between frames while none of its handlers runs.
  Duration handshake_timeout = 5s;
  Duration stall_timeout = 10s;
  Duration idle_timeout = 120s;
};

class ServerConnection;
struct ServerState;

// A received request, before its body is parsed.
class IncomingCall {
 public:
  IncomingCall(ServerConnection& connection, Role caller_role, uint64_t request_id, Buffer body,
               Buffer payload)
      : connection_(connection),
        caller_role_(caller_role),
        request_id_(request_id),
        body_(std::move(body)),
        payload_(std::move(payload)) {}

  // Moves the request to `body` and `payload`. Sends an error and returns false if it is malformed.
  bool parse_request(google::protobuf::MessageLite& body, Buffer& payload);

  Role get_caller_role() const { return caller_role_; }

  // These have no effect for a notification, or after the connection has closed.
  void send_response(const google::protobuf::MessageLite& body, BufferChain payload);
  void send_error(const Error& error);

 private:
  ServerConnection& connection_;
  Role caller_role_;
  uint64_t request_id_;
  Buffer body_;
  Buffer payload_;
};

using UntypedHandler = std::move_only_function<Task<>(IncomingCall&)>;

// Serves methods on one address, including those of builtin_methods.h, to the roles that
// method_table.h allows.
//
// Handlers start inline, in the arrival order of each connection. They run to completion even if
// their connection closes, and are cancelled when the Server is destroyed: declare it after the
// members that they use. A handler's Error reaches the caller with its code, message and detail.
class Server {
 public:
  explicit Server(Runtime runtime, ServerOptions options = {});
  ~Server();

  // Starts to accept connections. Call it once.
  Status listen(const Address& address);

  // The bound address. Requires a successful listen().
  Address get_address() const;

  // Registers the only handler of `method`. `handler` has one of these signatures:
  //   Task<Result<Reply<Response>>>(Received<Request>)
  //   Task<Result<Response>>(Request)
  //   void(Received<Request>), if Response is void
  template <typename Request, typename Response, typename Handler>
  void handle(Method<Request, Response> method, Handler handler) {
    handle_untyped(method.id, [handler = std::move(handler)](IncomingCall& call) mutable {
      return invoke_handler<Request, Response>(handler, call);
    });
  }

 private:
  template <typename Request, typename Response, typename Handler>
  static Task<> invoke_handler(Handler& handler, IncomingCall& call) {
    Received<Request> request;
    request.caller_role = call.get_caller_role();
    if (!call.parse_request(request.body, request.payload)) {
      co_return;
    }
    if constexpr (std::is_void_v<Response>) {
      handler(std::move(request));
    } else if constexpr (std::invocable<Handler&, Received<Request>>) {
      Result<Reply<Response>> reply = co_await handler(std::move(request));
      if (reply) {
        call.send_response(reply->body, std::move(reply->payload));
      } else {
        call.send_error(reply.error());
      }
    } else {
      const Result<Response> response = co_await handler(std::move(request.body));
      if (response) {
        call.send_response(*response, {});
      } else {
        call.send_error(response.error());
      }
    }
  }

  void handle_untyped(uint16_t method_id, UntypedHandler handler);
  Task<> accept_connections();

  std::unique_ptr<ServerState> state_;
};

}  // namespace caldera::rpc
