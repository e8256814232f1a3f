#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "runtime/stream.h"
#include "runtime/uring/input_poller.h"
#include "runtime/uring/ring.h"

namespace caldera::uring {

// A Stream on a connected socket. Polls report readiness, and plain system calls transfer the
// bytes. Unread input stays in the kernel, where flow control bounds it.
class SocketStream final : public Stream {
 public:
  // `input_poller`, if set, reports the input in place of `ring`.
  SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name,
               InputPoller* input_poller = nullptr);
  ~SocketStream() override;

  void notify_when_readable(Runnable& reader) override;
  bool is_output_acknowledged() const override;
  PeerState get_peer_state() const override;
  bool is_closed_by_peer() const override;
  uint32_t count_lost_packets() const override;
  void enable_abortive_close() override;
  Task<> wait_writable(size_t queued_bytes_limit) override;
  Task<> end_output() override;
  std::string get_peer_name() const override { return peer_name_; }

  int get_descriptor() const;

  // For a caller that continues the connection on a duplicate of the descriptor.
  using Stream::get_output;

  // Runs on a worker. Appends the encoding of `input` to `output`, or returns false.
  using Encoder = std::move_only_function<bool(std::span<const Buffer> input, std::string& output)>;

  // Whether `byte_count` bytes of output should go to the WorkerPool of the ring.
  bool should_offload(size_t byte_count);
  // Like flush(), for a caller whose should_offload() was false.
  void flush_inline() {
    is_next_send_inline_ = true;
    flush();
    is_next_send_inline_ = false;
  }
  bool has_offloaded_output() const { return offloaded_size_ > 0; }

  // Moves a prefix of `input` to a worker, which sends it, after `encode` if that is set. Requires
  // should_offload(), and that no earlier output is queued. `input` is not empty.
  void offload_output(OutputQueue& input, Encoder encode = nullptr);

  size_t get_queued_bytes() const override { return Stream::get_queued_bytes() + offloaded_size_; }

 private:
  struct Polls;
  class SendJob;

  Result<size_t> receive_bytes(MutableByteSpan destination) override;
  void send_output() override;
  Task<Result<DetachedStream>> detach_connection() override;

  void finish_offloaded_send(BufferChain unsent, ssize_t result);
  void record_send_result(ssize_t result);
  void start_output_poll();
  void start_input_poll();
  void handle_input_poll(int result);
  void end_input(Error error);

  Ring& ring_;
  InputPoller* input_poller_;
  InputPoller::Handler input_handler_{[this](int events) { handle_input_poll(events); }};
  std::shared_ptr<Polls> polls_;
  size_t bytes_since_wait_ = 0;
  size_t offloaded_size_ = 0;      // The input of the SendJob in progress.
  mutable int pending_error_ = 0;  // Of the socket, which reports it only once.
  bool is_next_send_inline_ = false;
  bool is_readable_ = false;
  bool has_hangup_ = false;
  bool has_output_failed_ = false;
  WaitQueue became_readable_;
  WaitQueue sent_;
  std::optional<Error> input_error_;
  std::string peer_name_;
};

}  // namespace caldera::uring
