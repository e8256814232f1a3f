#include "rpc/server.h"

#include "base/duration_histogram.h"
#include "base/log.h"
#include "base/protobuf.h"
#include "rpc/builtin_methods.h"
#include "rpc/method_table.h"
#include "rpc/revocation_list.h"
#include "rpc/server_connection.h"

namespace caldera::rpc {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;

// All nodes connect to a new leader at once. Their TLS handshakes, in one loop iteration, would
// delay its heartbeats beyond the election timeout.
constexpr uint64_t kAcceptsPerLoopIteration = 4;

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

Task<Result<proto::RevocationList>> get_revocations(const Network& network) {
  co_return encode_revocations(network.get_revocations());
}

Task<> serve_connection(ServerState& server, std::unique_ptr<Stream> stream) {
  ServerConnection connection(server, std::move(stream));
  co_await connection.serve();
}

}  // namespace

bool IncomingCall::parse_request(google::protobuf::MessageLite& body, Buffer& payload) {
  const Status status = parse_message(std::exchange(body_, {}).get_bytes(), body);
  if (!status) {
    send_error({ErrorCode::kInvalidArgument, status.error().message});
  }
  payload = std::move(payload_);
  return status.has_value();
}

void IncomingCall::send_response(const google::protobuf::MessageLite& body, BufferChain payload) {
  Result<OutgoingFrame> frame = encode_frame(
      {.kind = FrameKind::kResponse, .request_id = request_id_}, body, std::move(payload));
  if (frame) {
    connection_.send_reply(request_id_, *std::move(frame));
  } else {
    send_error(frame.error());
  }
}

void IncomingCall::send_error(const Error& error) { connection_.send_error(request_id_, error); }

Server::Server(Runtime runtime, ServerOptions options)
    : state_(new ServerState{.network = runtime.network,
                             .options = options,
                             .request_bytes = Semaphore(options.max_request_bytes)}) {
  handle(kGetCounters, get_counters);
  handle(kGetRevocations, [this](const proto::GetRevocationsRequest& /*request*/) {
    return get_revocations(state_->network);
  });
  handle(kKeepAlive, [](const Received<proto::KeepAliveRequest>& /*request*/) {});
}

Server::~Server() = default;

Status Server::listen(const Address& address) {
  CALDERA_ASSERT(state_->listener == nullptr);
  ASSIGN_OR_RETURN(state_->listener, state_->network.listen(address));
  state_->acceptor.spawn(accept_connections());
  return {};
}

Address Server::get_address() const {
  CALDERA_ASSERT(state_->listener != nullptr);
  return state_->listener->get_address();
}

void Server::handle_untyped(uint16_t method_id, UntypedHandler handler) {
  const bool is_new =
      state_->methods
          .emplace(method_id, ServedMethod{get_caller_roles(method_id), std::move(handler)})
          .second;
  CALDERA_ASSERT(is_new);
}

Task<> Server::accept_connections() {
  for (uint64_t accept_count = 0;; ++accept_count) {
    // No request is dispatched inside listen(), so handlers may be registered after it.
    if (accept_count % kAcceptsPerLoopIteration == 0) {
      co_await yield_to_loop();
    }
    Result<std::unique_ptr<Stream>> stream = co_await state_->listener->accept();
    if (!stream) {
      log_warning("rpc_accept_failed", {{"address", get_address()}, {"error", stream.error()}});
      co_await sleep_for(kAcceptRetryDelay);
    } else if (state_->connections.size() >= state_->options.max_connection_count ||
               (state_->options.requires_revocations &&
                !state_->network.are_revocations_loaded())) {
      kConnectionsRejected.add();
    } else {
      state_->connections.spawn(serve_connection(*state_, *std::move(stream)));
    }
  }
}

}  // namespace caldera::rpc
