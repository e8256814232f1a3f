#pragma once

#include <google/protobuf/message_lite.h>

#include <concepts>
#include <functional>
#include <memory>
#include <type_traits>

#include "base/format_version.h"
#include "rpc/method.h"
#include "rpc/responder.h"
#include "rpc/rpc.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace caldera::rpc {

struct ServerOptions {
  // Closes every connection until Network::are_revocations_loaded(). For a role without a disk.
  bool requires_revocations = false;

  // Optional. Returns the cluster's version. A command that does not support it may call only the
  // methods that are open to further roles.
  std::function<FormatVersion()> get_format_version;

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

struct ServerState;

using RawHandler = std::move_only_function<void(const IncomingMessage& request, Responder)>;

// Returns `payload_size` bytes into which the payload of a request is decrypted, or an empty Buffer
// for the default of IncomingMessage::payload_buffer. `payload_size` is not 0.
using PayloadAllocator = std::move_only_function<Buffer(size_t body_size, size_t payload_size)>;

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

  // For a node with a disk. `getter` returns the revocations that survive a power loss.
  void set_stored_revocations_getter(std::function<Result<proto::RevocationList>()> getter);

  // Registers the only handler of `method`. `handler` has one of these signatures:
  //   Task<Result<Reply<Response>>>(Received<Request>)
  //   Task<Result<Response>>(Request)
  //   void(Received<Request>), if Response is void
  template <typename Request, typename Response, typename Handler>
  void handle(Method<Request, Response> method, Handler handler) {
    handle(
        RawMethod{method.id},
        [this, handler = std::move(handler)](const IncomingMessage& message,
                                             Responder responder) mutable {
          Received<Request> request{.payload = message.payload_buffer,
                                    .caller_role = responder.get_caller_role()};
          if (!this->parse_request(message.body, request.body, responder)) {
            return;
          }
          if constexpr (std::is_void_v<Response>) {
            handler(std::move(request));
          } else {
            spawn_handler(run_handler<Response>(handler, std::move(request), std::move(responder)));
          }
        },
        allocate_aligned_payload);
  }

  // Registers the only handler of `method`. It validates the layout of the request, and must not
  // destroy the Server.
  void handle(RawMethod method, RawHandler handler, PayloadAllocator allocate_payload = nullptr);

 private:
  template <typename Response, typename Request, typename Handler>
  static Task<> run_handler(Handler& handler, Received<Request> request, Responder responder) {
    if constexpr (std::invocable<Handler&, Received<Request>>) {
      const Result<Reply<Response>> reply = co_await handler(std::move(request));
      if (reply) {
        send_response(responder, reply->body, reply->payload);
      } else {
        responder.send_error(reply.error());
      }
    } else {
      const Result<Response> response = co_await handler(std::move(request.body));
      if (response) {
        send_response(responder, *response, {});
      } else {
        responder.send_error(response.error());
      }
    }
  }

  static Buffer allocate_aligned_payload(size_t body_size, size_t payload_size);

  // Sends an error and returns false if `bytes` is malformed.
  static bool parse_request(ByteSpan bytes, google::protobuf::MessageLite& body,
                            Responder& responder);
  static void send_response(Responder& responder, const google::protobuf::MessageLite& body,
                            const BufferChain& payload);

  void spawn_handler(Task<> handler);

  std::unique_ptr<ServerState> state_;
};

}  // namespace caldera::rpc
