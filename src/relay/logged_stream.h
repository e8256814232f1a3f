#pragma once

#include "relay/connection_log.h"
#include "runtime/lazy_timer.h"
#include "runtime/uring/ring.h"

namespace caldera::relay {

// The server's side of an NBD connection in the transmission phase, whose bytes all pass through a
// ConnectionLog. Destruction ends the connection, even if another process has the socket too.
class LoggedStream final : public Stream {
 public:
  LoggedStream(uring::Ring& ring, FileDescriptor socket, std::unique_ptr<ConnectionLog> log);
  ~LoggedStream() override;

  const FileDescriptor& get_socket() const;
  ConnectionLog& get_log() const { return *log_; }

  // Whether the peer has sent DISC, possibly behind unread requests. Call it after the last read.
  bool has_received_disconnect();

  void notify_when_readable(Runnable& reader) override;
  size_t get_queued_bytes() const override;
  bool is_output_acknowledged() const override { return get_queued_bytes() == 0; }
  PeerState get_peer_state() const override;
  bool is_closed_by_peer() const override { return has_input_ended_ || has_output_failed_; }
  Task<> wait_writable(size_t queued_bytes_limit) override;
  Task<> end_output() override;
  std::string get_peer_name() const override { return "guest"; }

 private:
  struct Poll;

  Result<size_t> receive_bytes(MutableByteSpan destination) override;
  void send_output() override;
  Task<Result<DetachedStream>> detach_connection() override;

  void start_input_poll();
  void handle_input_events(int events);
  Task<> flush_when_writable();
  void postpone_memory_release();

  uring::Ring& ring_;
  std::shared_ptr<Poll> poll_;
  std::unique_ptr<ConnectionLog> log_;
  bool is_readable_ = true;
  bool is_log_full_ = false;  // Until the next send, which can remove requests from it.
  bool has_input_ended_ = false;
  bool has_peer_closed_ = false;
  bool has_output_failed_ = false;
  WaitQueue became_readable_;
  WaitQueue sent_;
  LazyTimer idle_timer_{[this] { log_->release_unused_memory(); }};
  TaskScope output_waiter_;
};

}  // namespace caldera::relay
