// The internals of Server.
#pragma once

#include <memory>
#include <vector>

#include "rpc/frame.h"
#include "rpc/server.h"
#include "runtime/connection_scope.h"
#include "runtime/lazy_timer.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera::rpc {

struct ServedMethod {
  RoleSet caller_roles;
  RawHandler handler;
  PayloadAllocator allocate_payload;
};

// What the connections of one Server share.
struct ServerState {
  Network& network;
  ServerOptions options;
  std::shared_ptr<Semaphore> request_bytes;
  std::vector<std::unique_ptr<ServedMethod>> methods;                     // Indexed by identifier.
  std::function<Result<proto::RevocationList>()> get_stored_revocations;  // Optional.
  std::unique_ptr<Listener> listener;
  TaskScope handlers;
  ConnectionScope connections;
  TaskScope acceptor;
};

// Reads the requests of one accepted Stream, and calls their handlers.
class ServerConnection {
 public:
  ServerConnection(ServerState& server, std::unique_ptr<Stream> stream,
                   ConnectionScope::AuthenticationCallback mark_authenticated);
  ~ServerConnection() { responder_context_->connection = nullptr; }

  // Finishes once the Stream has closed.
  Task<> serve();

  // These have no effect for kNotificationId, or after the Stream has closed.
  void send_response(uint64_t request_id, const OutgoingMessage& response);
  void send_error(uint64_t request_id, const Error& error);

 private:
  Task<> read_until_failure();
  Task<Status> read_requests();
  Stream::ReadableAwaiter wait_for_input();
  Task<> wait_for_output_space();

  // Returns an empty Permit after the admission timeout.
  Task<Semaphore::Permit> wait_for_admission(size_t byte_count);
  Error make_overload_error() const;

  // Discards the current request, and replies with `error`.
  Task<Status> reject_request(Error error);

  void handle_first_header();

  // Fails if the server has no such method, or the peer may not call it.
  Result<ServedMethod*> find_method(uint16_t method_id);

  // Schedules a heartbeat if bytes have arrived since the previous call.
  void acknowledge_input();
  void schedule_heartbeat();
  void send_frame(const FrameHeader& header, const OutgoingMessage& message);
  size_t get_running_request_count() const { return responder_context_->use_count() - 1; }
  void handle_timeout();
  void close_stream(const Error& reason);

  ServerState& server_;
  std::unique_ptr<Stream> stream_;
  ConnectionScope::AuthenticationCallback mark_authenticated_;
  FrameReader reader_;
  boost::intrusive_ptr<ResponderContext> responder_context_{new ResponderContext};
  Instant handshake_deadline_;
  bool has_received_header_ = false;
  bool has_sent_since_timeout_ = false;
  bool has_logged_denial_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
  WaitQueue closed_;
  LazyTimer heartbeat_timer_;
  LazyTimer timeout_timer_;
};

}  // namespace caldera::rpc
