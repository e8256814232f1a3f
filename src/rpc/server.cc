#include "rpc/server.h"

#include "base/duration_histogram.h"
#include "base/protobuf.h"
#include "rpc/builtin_methods.h"
#include "rpc/method_table.h"
#include "rpc/revocation_list.h"
#include "rpc/server_connection.h"
#include "runtime/acceptor.h"
#include "runtime/disk_buffer_pool.h"

namespace caldera::rpc {
namespace {

const Counter kConnectionsRejected("rpc_connections_rejected");

Task<Result<proto::GetCountersResponse>> get_counters(proto::GetCountersRequest /*request*/) {
  proto::GetCountersResponse response;
  CounterValues values = read_counters();
  DurationHistogram::erase_empty_buckets(values);
  for (const auto& [name, value] : values) {
    proto::GetCountersResponse::Counter& counter = *response.add_counters();
    counter.set_name(name);
    counter.set_value(value);
  }
  co_return response;
}

Task<Result<proto::RevocationList>> get_revocations(const ServerState& server,
                                                    bool omits_unstored) {
  if (omits_unstored && server.get_stored_revocations) {
    co_return server.get_stored_revocations();
  }
  co_return encode_revocations(server.network.get_revocations());
}

Task<> serve_connection(ServerState& server, std::unique_ptr<Stream> stream,
                        ConnectionScope::AuthenticationCallback mark_authenticated) {
  if (server.options.requires_revocations && !server.network.are_revocations_loaded()) {
    kConnectionsRejected.add();
    co_return;
  }
  ServerConnection connection(server, std::move(stream), std::move(mark_authenticated));
  co_await connection.serve();
}

}  // namespace

Buffer Server::allocate_aligned_payload(size_t /*body_size*/, size_t payload_size) {
  return allocate_disk_buffer(payload_size);
}

bool Server::parse_request(ByteSpan bytes, google::protobuf::MessageLite& body,
                           Responder& responder) {
  const Status status = parse_message(bytes, body);
  if (!status) {
    responder.send_error({ErrorCode::kInvalidArgument, status.error().message});
  }
  return status.has_value();
}

void Server::send_response(Responder& responder, const google::protobuf::MessageLite& body,
                           const BufferChain& payload) {
  responder.send_response({.body = serialize_body(body).get_bytes(), .payload = to_span(payload)});
}

void Server::spawn_handler(Task<> handler) { state_->handlers.spawn(std::move(handler)); }

Server::Server(Runtime runtime, ServerOptions options)
    : state_(new ServerState{
          .network = runtime.network,
          .options = options,
          .request_bytes = std::make_shared<Semaphore>(options.max_request_bytes)}) {
  handle(kGetCounters, get_counters);
  handle(kGetRevocations, [this](const proto::GetRevocationsRequest& request) {
    return get_revocations(*state_, request.omits_unstored());
  });
  // The echo of a padded request tests large packets in both directions.
  handle(RawMethod{kPing.id}, [](const IncomingMessage& request, Responder responder) {
    responder.send_response({.body = request.body});
  });
  handle(kKeepAlive, [](const Received<proto::KeepAliveRequest>& /*request*/) {});
}

Server::~Server() = default;

void Server::set_stored_revocations_getter(std::function<Result<proto::RevocationList>()> getter) {
  state_->get_stored_revocations = std::move(getter);
}

Status Server::listen(const Address& address) {
  CALDERA_ASSERT(state_->listener == nullptr);
  ASSIGN_OR_RETURN(state_->listener, state_->network.listen(address));
  state_->acceptor.spawn(accept_connections(
      *state_->listener, state_->connections, std::bind_front(serve_connection, std::ref(*state_)),
      {.max_handler_count = state_->options.max_connection_count,
       .dropped_connections = &kConnectionsRejected}));
  return {};
}

Address Server::get_address() const {
  CALDERA_ASSERT(state_->listener != nullptr);
  return state_->listener->get_address();
}

void Server::handle(RawMethod method, RawHandler handler, PayloadAllocator allocate_payload) {
  std::vector<std::unique_ptr<ServedMethod>>& methods = state_->methods;
  methods.resize(std::max<size_t>(methods.size(), method.id + 1));
  CALDERA_ASSERT(methods[method.id] == nullptr);
  methods[method.id] = std::make_unique<ServedMethod>(
      get_caller_roles(method.id), std::move(handler), std::move(allocate_payload));
}

}  // namespace caldera::rpc
