#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "runtime/stream.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// A Stream on a connected socket. Polls report readiness, and plain system calls transfer the
// bytes. Unread input stays in the kernel, where flow control bounds it.
class SocketStream final : public Stream {
 public:
  SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name);
  ~SocketStream() override;

  void notify_when_readable(Runnable& reader) override;
  bool is_output_acknowledged() const override;
  PeerState get_peer_state() const override;
  uint32_t count_lost_packets() const override;
  void enable_abortive_close() override;
  Task<> wait_writable(size_t queued_bytes_limit) override;
  Task<> end_output() override;
  std::string get_peer_name() const override { return peer_name_; }

  // Returns 0 unless this is a Unix socket whose peer is visible in this PID namespace.
  pid_t get_peer_process_id() const;

  ino_t get_inode_number() const;

 private:
  struct Polls;

  Result<size_t> receive_bytes(MutableByteSpan destination) override;
  void send_output() override;
  Task<Result<DetachedStream>> detach_connection() override;

  int get_descriptor() const;
  void start_input_poll();
  void handle_input_poll(int result);
  void end_input(Error error);

  Ring& ring_;
  std::shared_ptr<Polls> polls_;
  size_t bytes_since_wait_ = 0;
  bool is_readable_ = false;
  bool has_hangup_ = false;
  bool has_output_failed_ = false;
  WaitQueue became_readable_;
  WaitQueue sent_;
  std::optional<Error> input_error_;
  std::string peer_name_;
};

}  // namespace caldera::uring
