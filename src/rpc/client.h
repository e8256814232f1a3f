#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <string>

#include "rpc/call.h"
#include "rpc/method.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace caldera::rpc {

inline constexpr Duration kDefaultCallTimeout = 5s;

struct CallOptions {
  Duration timeout = kDefaultCallTimeout;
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

  // The same for a method with its own layout.
  Task<Result<Received<std::string>>> call(const Address& address, RawMethod method,
                                           std::string body, BufferChain payload = {},
                                           CallOptions options = {});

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

  // See Stream. A new connection starts at 0.
  uint32_t count_lost_packets(const Address& address, Lane lane) const;

 private:
  friend class Channel;
  class Pool;

  Task<Result<Buffer>> call_untyped(const Address& address, uint16_t method_id,
                                    const google::protobuf::MessageLite& request,
                                    BufferChain payload, CallOptions options,
                                    google::protobuf::MessageLite& response);
  void notify_untyped(const Address& address, uint16_t method_id,
                      const google::protobuf::MessageLite& request, BufferChain payload, Lane lane);

  std::unique_ptr<Pool> pool_;
};

// One lane of a Client to one server. While its connection is open and not congested, a request
// costs no allocation, lookup, timer operation or clock read. It shares that connection, and the
// order of requests, with Client::call(). It is copyable, and reconnects on demand.
class Channel {
 public:
  Channel(Client& client, Address address, Lane lane = Lane::kForeground)
      : client_(&client), address_(std::move(address)), lane_(lane) {}

  const Address& get_address() const { return address_; }

  // `call` must not be pending. It may outlive this Channel.
  void start_call(Call& call, RawMethod method, const OutgoingMessage& request,
                  Duration timeout = kDefaultCallTimeout);

  // Sends a request that has no response. It is dropped if the connection fails or is congested.
  void notify(RawMethod method, const OutgoingMessage& request);

  // Sends the queued requests now.
  void flush();

 private:
  ClientConnection& get_connection();

  std::shared_ptr<ClientConnection> connection_;
  Client* client_;
  Address address_;
  Lane lane_;
};

}  // namespace caldera::rpc
