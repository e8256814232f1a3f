// The internals of Client.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/hash_map.h"
#include "rpc/client.h"
#include "rpc/frame.h"
#include "runtime/task_scope.h"

namespace caldera::rpc {

// One connection attempt to a server, and the calls that use it. It never reconnects.
class ClientConnection {
  // A request that waits for the connection, or for space in its output queue.
  struct QueuedRequest : ListHook {
    OutgoingFrame frame;
    bool is_notification = false;
  };

 public:
  // A request that awaits its reply. Destruction withdraws it, unless it has been sent.
  class Call {
   public:
    Call(ClientConnection& connection, uint64_t request_id, OutgoingFrame request);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // Resumes once there is a result, or at `deadline`.
    WaitQueue::Awaiter wait_until(Instant deadline) { return finished_.wait_until(deadline); }
    std::optional<Result<IncomingFrame>>& get_result() { return result_; }

   private:
    friend class ClientConnection;

    void set_result(Result<IncomingFrame> result);

    ClientConnection& connection_;  // Valid until there is a result.
    uint64_t request_id_;
    QueuedRequest request_;
    std::optional<Result<IncomingFrame>> result_;
    WaitQueue finished_;
  };

  ClientConnection(Address address, Lane lane);
  ~ClientConnection();

  // Connects and exchanges frames. Finishes when a new connection may replace this one.
  Task<> run(Network& network);

  const Address& get_address() const { return address_; }

  // Why the connection has closed. No request may be added once it has a value.
  const std::optional<Error>& get_failure() const { return failure_; }

  // Whether the server refused the connection, so that an immediate new attempt is pointless.
  bool is_refused() const { return is_refused_; }

  // Drops `request` if the connection is congested.
  void send_notification(OutgoingFrame request);

  // Fails the connection, before it sends a later request, unless the server has one of `roles`.
  void require_server_role(RoleSet roles) {
    if ((server_roles_ & ~roles) != 0) {
      server_roles_ &= roles;
      if (stream_) {
        stream_->require_peer_role(roles);
      }
    }
  }

  std::optional<Identity> get_server_identity() const {
    return stream_ && has_received_frame_ ? std::optional(stream_->get_peer_identity())
                                          : std::nullopt;
  }

 private:
  Task<> connect_and_read(Network& network);
  Task<Status> read_replies();
  Task<> write_queued_requests();
  Status complete_call(IncomingFrame frame);

  // Returns false, and leaves `request` unchanged, if it must be queued.
  bool try_write(OutgoingFrame& request);
  void enqueue_request(QueuedRequest& request);

  // Starts the response timer, unless it is running.
  void expect_response();
  void handle_response_timeout();
  void check_idle();
  void close_connection(std::string_view reason, std::string_view detail = {});

  Address address_;
  Lane lane_;
  RoleSet server_roles_ = kAnyRole;
  std::unique_ptr<Stream> stream_;
  HashMap<uint64_t, Call*> calls_;
  IntrusiveList<QueuedRequest> queue_;
  std::deque<QueuedRequest> queued_notifications_;
  size_t queued_notification_bytes_ = 0;
  std::optional<Error> failure_;
  bool is_refused_ = false;
  bool has_received_frame_ = false;
  bool was_used_since_idle_check_ = false;
  Instant silence_start_time_;
  int unacknowledged_check_count_ = 0;  // Consecutive ones, since `silence_start_time_`.
  WaitQueue queue_changed_;
  WaitQueue closed_;
  Callback response_timer_;
  Callback idle_timer_;
};

}  // namespace caldera::rpc
