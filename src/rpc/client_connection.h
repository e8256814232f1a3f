// The internals of Client.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/client.h"
#include "rpc/frame.h"
#include "runtime/lazy_timer.h"
#include "runtime/task_scope.h"

namespace caldera::rpc {

// A request that waits for its connection, or for space in that one's output queue.
struct QueuedRequest : ListHook {
  QueuedRequest(const FrameHeader& frame_header, const OutgoingMessage& request)
      : header(frame_header),
        body(Buffer::copy_from(request.body)),
        payload(request.payload.begin(), request.payload.end()) {}

  size_t get_size() const { return sizeof(header) + body.size() + get_total_size(payload); }

  FrameHeader header;
  Buffer body;
  BufferChain payload;
};

// One connection attempt to a server, and the calls that use it. It never reconnects.
class ClientConnection {
 public:
  ClientConnection(Address address, Lane lane);

  // Connects and exchanges frames. Finishes when a new connection may replace this one.
  Task<> run(Network& network);

  // Whether it has closed, and a new attempt may succeed. After a refusal, that takes a short time.
  bool needs_replacement() const { return needs_replacement_; }

  void start_call(Call& call, RawMethod method, const OutgoingMessage& request, Duration timeout);

  // Removes a pending `call` without completing it.
  void remove_call(Call& call);

  // Drops `request` if the connection has closed or is congested.
  void send_notification(RawMethod method, const OutgoingMessage& request);

  void flush() {
    if (stream_) {
      stream_->flush();
    }
  }

  std::optional<Identity> get_server_identity() const {
    return stream_ && has_received_frame_ ? std::optional(stream_->get_peer_identity())
                                          : std::nullopt;
  }
  uint32_t count_lost_packets() const { return stream_ ? stream_->count_lost_packets() : 0; }

 private:
  Task<> connect_and_read(Network& network);
  Task<Status> read_replies();
  Stream::ReadableAwaiter wait_for_input(FrameReader& reader);
  Task<> write_queued_requests();

  // Stops the response timer if bytes have arrived since the previous call.
  void acknowledge_input(FrameReader& reader);

  // Returns null if the call has timed out or was cancelled.
  Call* find_call(uint64_t request_id) const;

  // Makes the event loop complete `call`, which has no slot, with `error` at `time`.
  void fail_call(Call& call, Error error, Instant time = Instant::min());

  // Returns the header of a request, and restricts the server to the roles that may serve `method`.
  FrameHeader prepare_request(RawMethod method, uint64_t request_id);
  bool can_write() const;
  void enqueue_request(QueuedRequest& request);

  // Starts the response timer, unless it is running.
  void expect_response();
  void handle_response_timeout();
  void expire_calls();
  void check_idle();
  void close_connection(std::string_view reason, std::string_view detail = {});

  std::unique_ptr<Stream> stream_;
  std::vector<Call*> slots_;  // The low bits of a request_id index it.
  std::vector<uint32_t> free_slot_indexes_;
  uint64_t call_count_ = 0;
  IntrusiveList<QueuedRequest> queue_;
  Lane lane_;
  RoleSet server_roles_ = kAnyRole;
  uint16_t last_method_id_ = 0;  // `server_roles_` already excludes the other roles of this method.
  bool needs_replacement_ = false;
  bool is_refused_ = false;
  bool has_received_frame_ = false;
  bool was_used_since_idle_check_ = false;
  int unacknowledged_check_count_ = 0;  // Consecutive ones, since `silence_start_time_`.
  Instant silence_start_time_;
  LazyTimer response_timer_{[this] { handle_response_timeout(); }};
  LazyTimer call_timer_{[this] { expire_calls(); }};  // Not after the deadline of any call.
  std::optional<Error> failure_;
  Scheduler& scheduler_ = Scheduler::get_current();
  Address address_;
  std::deque<QueuedRequest> queued_notifications_;
  size_t queued_notification_bytes_ = 0;
  WaitQueue queue_changed_;
  WaitQueue closed_;
  Callback idle_timer_{[this] { check_idle(); }};
};

}  // namespace caldera::rpc
