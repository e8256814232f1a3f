#include "rpc/client.h"

#include <array>

#include "base/hash_map.h"
#include "base/protobuf.h"
#include "rpc/client_connection.h"
#include "runtime/disk_buffer_pool.h"

namespace caldera::rpc {
namespace {

// Parses the response, and resumes the coroutine that awaits it.
template <typename Body>
class AwaitedCall final : public Call {
 public:
  explicit AwaitedCall(Body& response) : response_(response) {}

  WaitQueue::Awaiter wait_for_reply() { return finished_.wait(); }
  Result<Buffer> take_payload() { return std::move(payload_); }

 private:
  Buffer allocate_payload(size_t size) override { return allocate_disk_buffer(size); }

  void handle_reply(const Result<IncomingMessage>& reply) override {
    payload_ = parse_reply(reply);
    finished_.notify_all();
  }

  Result<Buffer> parse_reply(const Result<IncomingMessage>& reply) {
    RETURN_IF_ERROR(reply);
    if constexpr (std::is_same_v<Body, std::string>) {
      response_ = to_string_view(reply->body);
    } else {
      RETURN_IF_ERROR(parse_message(reply->body, response_));
    }
    return reply->payload_buffer;
  }

  Body& response_;
  Result<Buffer> payload_;
  WaitQueue finished_;
};

}  // namespace

class Client::Pool {
 public:
  explicit Pool(Network& network) : network_(network) {}

  // Returns a usable connection, or one that has failed because `address` refused it just now.
  std::shared_ptr<ClientConnection> get_connection(const Address& address, Lane lane) {
    ConnectionMap& connections = connections_[std::to_underlying(lane)];
    const auto position = connections.find(address);
    if (position != connections.end() && !position->second->needs_replacement()) {
      return position->second;
    }
    auto connection = std::make_shared<ClientConnection>(address, lane);
    connections[address] = connection;
    scope_.spawn(run_connection(connections, address, connection));
    return connection;
  }

  const ClientConnection* find_connection(const Address& address, Lane lane) const {
    const ConnectionMap& connections = connections_[std::to_underlying(lane)];
    const auto position = connections.find(address);
    return position == connections.end() ? nullptr : position->second.get();
  }

 private:
  using ConnectionMap = HashMap<Address, std::shared_ptr<ClientConnection>>;

  Task<> run_connection(ConnectionMap& connections, Address address,
                        std::shared_ptr<ClientConnection> connection) {
    co_await connection->run(network_);
    const auto position = connections.find(address);
    if (position != connections.end() && position->second == connection) {
      connections.erase(position);
    }
  }

  Network& network_;
  std::array<ConnectionMap, kLaneCount> connections_;  // Indexed by Lane.
  TaskScope scope_;
};

Client::Client(Runtime runtime) : pool_(std::make_unique<Pool>(runtime.network)) {}

Client::~Client() = default;

bool Client::has_connection(const Address& address, Lane lane) const {
  return pool_->find_connection(address, lane) != nullptr;
}

std::optional<Identity> Client::get_server_identity(const Address& address, Lane lane) const {
  const ClientConnection* const connection = pool_->find_connection(address, lane);
  return connection == nullptr ? std::nullopt : connection->get_server_identity();
}

uint32_t Client::count_lost_packets(const Address& address, Lane lane) const {
  const ClientConnection* const connection = pool_->find_connection(address, lane);
  return connection == nullptr ? 0 : connection->count_lost_packets();
}

Task<Result<Received<std::string>>> Client::call(const Address& address, RawMethod method,
                                                 std::string body, BufferChain payload,
                                                 CallOptions options) {
  Received<std::string> response;
  AwaitedCall call(response.body);
  Scheduler::get_current().read_clock();
  pool_->get_connection(address, options.lane)
      ->start_call(call, method, {.body = to_bytes(body), .payload = to_span(payload)},
                   options.timeout);
  payload.clear();
  co_await call.wait_for_reply();
  CO_ASSIGN_OR_RETURN(response.payload, call.take_payload());
  co_return response;
}

Task<Result<Buffer>> Client::call_untyped(const Address& address, uint16_t method_id,
                                          const google::protobuf::MessageLite& request,
                                          BufferChain payload, CallOptions options,
                                          google::protobuf::MessageLite& response) {
  AwaitedCall call(response);
  Scheduler::get_current().read_clock();  // The caller may have blocked since the last reading.
  pool_->get_connection(address, options.lane)
      ->start_call(call, {method_id},
                   {.body = serialize_body(request).get_bytes(), .payload = to_span(payload)},
                   options.timeout);
  payload.clear();
  co_await call.wait_for_reply();
  co_return call.take_payload();
}

void Client::notify_untyped(const Address& address, uint16_t method_id,
                            const google::protobuf::MessageLite& request, BufferChain payload,
                            Lane lane) {
  pool_->get_connection(address, lane)
      ->send_notification(
          {method_id}, {.body = serialize_body(request).get_bytes(), .payload = to_span(payload)});
}

void Channel::start_call(Call& call, RawMethod method, const OutgoingMessage& request,
                         Duration timeout) {
  get_connection().start_call(call, method, request, timeout);
}

void Channel::notify(RawMethod method, const OutgoingMessage& request) {
  get_connection().send_notification(method, request);
}

void Channel::flush() {
  if (connection_) {
    connection_->flush();
  }
}

ClientConnection& Channel::get_connection() {
  if (!connection_ || connection_->needs_replacement()) {
    connection_ = client_->pool_->get_connection(address_, lane_);
  }
  return *connection_;
}

}  // namespace caldera::rpc
