// The internals of Server.
#pragma once

#include <map>
#include <memory>

#include "rpc/frame.h"
#include "rpc/server.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace caldera::rpc {

struct ServedMethod {
  RoleSet caller_roles;
  UntypedHandler handler;
};

// What the connections of one Server share.
struct ServerState {
  Network& network;
  ServerOptions options;
  Semaphore request_bytes;
  std::map<uint16_t, ServedMethod> methods;
  std::unique_ptr<Listener> listener;
  TaskScope connections;
  TaskScope acceptor;
};

// Reads the requests of one accepted Stream, and owns their handlers.
class ServerConnection {
 public:
  ServerConnection(ServerState& server, std::unique_ptr<Stream> stream);

  // Finishes once the Stream has closed and all handlers have returned.
  Task<> serve();

  // These have no effect for kNotificationId, or after the Stream has closed.
  void send_reply(uint64_t request_id, OutgoingFrame frame);
  void send_error(uint64_t request_id, const Error& error);

 private:
  Task<> read_until_failure();
  Task<Status> read_requests();
  Task<> wait_for_input();
  Task<> wait_for_output_space();

  // Returns an empty Permit after the admission timeout.
  Task<Semaphore::Permit> wait_for_admission(size_t byte_count);
  Task<Status> reject_request();

  void dispatch_request(IncomingFrame frame, Semaphore::Permit permit);
  Task<> run_handler(UntypedHandler& handler, IncomingFrame frame, Semaphore::Permit permit);

  // Schedules a heartbeat if bytes have arrived since the previous call.
  void acknowledge_input();
  void schedule_heartbeat();
  void send_frame(OutgoingFrame frame);
  void set_deadline(Instant deadline);
  void handle_timeout();
  void close_stream(const Error& reason);

  ServerState& server_;
  std::unique_ptr<Stream> stream_;
  FrameReader reader_;
  Instant handshake_deadline_;
  bool has_received_header_ = false;
  Role peer_role_ = Role::kNone;  // Set with `has_received_header_`.
  bool has_sent_since_timeout_ = false;
  bool has_logged_denial_ = false;
  bool is_paused_ = false;
  bool is_closed_ = false;
  WaitQueue closed_;
  Callback heartbeat_timer_;
  Callback timeout_timer_;
  TaskScope handlers_;
};

}  // namespace caldera::rpc
