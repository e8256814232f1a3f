#include "rpc/client.h"

#include <array>

#include "base/hash_map.h"
#include "base/log.h"
#include "base/protobuf.h"
#include "rpc/client_connection.h"
#include "rpc/method_table.h"

namespace caldera::rpc {
namespace {

// A call to a refused address suspends this long, so that a retry loop cannot block the thread.
constexpr Duration kRefusalDelay = 100us;

}  // namespace

class Client::Pool {
 public:
  explicit Pool(Network& network) : network_(network) {}

  uint64_t allocate_request_id() { return ++last_request_id_; }

  // Returns a usable connection, or one that has failed because `address` refused it just now.
  ClientConnection& get_connection(const Address& address, Lane lane) {
    ConnectionMap& connections = connections_[std::to_underlying(lane)];
    const auto position = connections.find(address);
    if (position != connections.end() &&
        (!position->second->get_failure() || position->second->is_refused())) {
      return *position->second;
    }
    auto owner = std::make_unique<ClientConnection>(address, lane);
    ClientConnection& connection = *owner;
    connections[address] = &connection;
    scope_.spawn(run_connection(connections, address, std::move(owner)));
    return connection;
  }

  const ClientConnection* find_connection(const Address& address, Lane lane) const {
    const ConnectionMap& connections = connections_[std::to_underlying(lane)];
    const auto position = connections.find(address);
    return position == connections.end() ? nullptr : position->second;
  }

 private:
  using ConnectionMap = HashMap<Address, ClientConnection*>;

  // Always suspends, so `connection` outlives the call of get_connection() that created it.
  Task<> run_connection(ConnectionMap& connections, Address address,
                        std::unique_ptr<ClientConnection> connection) {
    co_await connection->run(network_);
    const auto position = connections.find(address);
    if (position != connections.end() && position->second == connection.get()) {
      connections.erase(position);
    }
  }

  Network& network_;
  uint64_t last_request_id_ = kNotificationId;
  std::array<ConnectionMap, 3> connections_;  // Indexed by Lane.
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

Task<Result<Buffer>> Client::call_untyped(const Address& address, uint16_t method_id,
                                          const google::protobuf::MessageLite& request,
                                          BufferChain payload, CallOptions options,
                                          google::protobuf::MessageLite& response) {
  const uint64_t request_id = pool_->allocate_request_id();
  CO_ASSIGN_OR_RETURN(OutgoingFrame frame,
                      encode_frame({.method_id = method_id, .request_id = request_id}, request,
                                   std::move(payload)));
  ClientConnection& connection = pool_->get_connection(address, options.lane);
  if (std::optional<Error> failure = connection.get_failure()) {
    co_await sleep_for(kRefusalDelay);
    co_return std::unexpected(*std::move(failure));
  }
  connection.require_server_role(get_server_roles(method_id));
  ClientConnection::Call call(connection, request_id, std::move(frame));
  const Instant now = get_time();
  co_await call.wait_until(now + std::min(options.timeout, Instant::max() - now));
  if (!call.get_result()) {
    co_return make_error(
        ErrorCode::kTimeout, "RPC to {} timed out: method_id={} timeout_ms={}",
        connection.get_address(), method_id,
        std::chrono::duration_cast<std::chrono::milliseconds>(options.timeout).count());
  }
  CO_ASSIGN_OR_RETURN(IncomingFrame reply, *std::move(call.get_result()));
  CO_RETURN_IF_ERROR(parse_message(reply.body.get_bytes(), response));
  co_return std::move(reply.payload);
}

void Client::notify_untyped(const Address& address, uint16_t method_id,
                            const google::protobuf::MessageLite& request, BufferChain payload,
                            Lane lane) {
  ClientConnection& connection = pool_->get_connection(address, lane);
  if (connection.get_failure()) {
    return;
  }
  Result<OutgoingFrame> frame = encode_frame(
      {.method_id = method_id, .request_id = kNotificationId}, request, std::move(payload));
  if (!frame) {
    log_error("rpc_notification_dropped", {{"method_id", method_id}, {"error", frame.error()}});
    return;
  }
  connection.require_server_role(get_server_roles(method_id));
  connection.send_notification(*std::move(frame));
}

}  // namespace caldera::rpc
