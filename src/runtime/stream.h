#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/identity.h"
#include "runtime/output_queue.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace caldera {

class Network;
class Stream;

// Recreates a detached Stream on the Network of another thread.
using DetachedStream = std::move_only_function<std::unique_ptr<Stream>(Network&)>;

// As a send deadline: after all other work of the current loop iteration.
inline constexpr Instant kEndOfIteration = Instant::min();

// A reliable, ordered byte stream. Its buffers come from the thread's pool, so an idle stream holds
// none, and busy ones share the same cache lines. Destruction closes it and may discard queued
// output. No member function calls back into its caller.
class Stream {
 public:
  class ReadableAwaiter;

  static constexpr size_t kMaxPeekSize = Buffer::kPooledSize;

  virtual ~Stream() = default;

  // Returns the unconsumed input in place, without waiting. It is shorter than `min_size`, which is
  // at most kMaxPeekSize, if the caller must wait for readability, and valid until the next call
  // for input. Fails with kUnavailable if the stream has ended, in either direction, before
  // `min_size` bytes.
  Result<ByteSpan> peek_input(size_t min_size = 1) {
    return input_.size() >= min_size ? Result<ByteSpan>(input_) : fill_input(min_size);
  }

  // Removes the first `byte_count` bytes of the result of peek_input(), which becomes invalid.
  void consume_input(size_t byte_count) {
    CALDERA_ASSERT(byte_count <= input_.size());
    input_ = input_.subspan(byte_count);
    if (input_.empty()) {
      input_buffer_ = {};
    }
  }

  // Consumes input into `destination`, and returns the byte count, which is 0 if the caller must
  // wait. A large `destination` bypasses the input buffer. Fails like peek_input().
  Result<size_t> read_available(MutableByteSpan destination);

  // Fills `destination`.
  Task<Status> read_exactly(MutableByteSpan destination);

  // Schedules `reader` once, when more input or an error may be available. Call it after a short
  // result of peek_input(), or a result of 0 of read_available().
  virtual void notify_when_readable(Runnable& reader) = 0;

  // The same for a coroutine. Allocates nothing.
  ReadableAwaiter wait_readable();

  // Queues `size` bytes, which the caller fills before it uses this stream again or suspends.
  //
  // All queued output is sent together, by flush() or at its earliest `send_deadline`. The caller
  // bounds the queue with get_queued_bytes() or wait_writable().
  MutableByteSpan append_output(size_t size, Instant send_deadline = kEndOfIteration) {
    request_flush(send_deadline);
    return output_.append_bytes(size);
  }

  // Queues a reference to `buffer`, which must not be modified while Buffer::is_shared().
  void write(Buffer buffer, Instant send_deadline = kEndOfIteration) {
    request_flush(send_deadline);
    output_.append_buffer(std::move(buffer));
  }

  // Sends the queued output now, as far as that is possible without waiting.
  void flush();

  // Makes the sends of this stream, and coroutines that await its input, background work.
  void enable_background_priority() { flusher_.set_background(true); }

  virtual size_t get_queued_bytes() const { return output_.get_size(); }

  // Whether the peer's host has acknowledged all sent bytes. Its process need not have read them.
  virtual bool is_output_acknowledged() const = 0;

  // What the host knows about the peer's end, even while earlier input is unread. TCP reports a
  // closed socket as kOutputEnded, until a byte has been sent to it.
  enum class PeerState { kOpen, kOutputEnded, kClosed };
  virtual PeerState get_peer_state() const { return PeerState::kOpen; }

  // Whether the peer's host has ended or reset the stream. A timeout does not count.
  virtual bool is_closed_by_peer() const { return get_peer_state() != PeerState::kOpen; }

  // The number of sent packets that the host has had to retransmit, if it is known.
  virtual uint32_t count_lost_packets() const { return 0; }

  // Asks the host not to retransmit output once the stream is destroyed or its process has exited.
  virtual void enable_abortive_close() {}

  // Resumes when at most `queued_bytes_limit` bytes are queued, or the stream has failed.
  virtual Task<> wait_writable(size_t queued_bytes_limit) = 0;

  // Sends the queued output, after which the peer reads the end of the stream. Input continues. No
  // output may follow.
  virtual Task<> end_output() = 0;

  // Ends the output, and discards input until the peer ends it or `timeout` has passed. Destroying
  // a socket that has unread input resets it, and the peer may then lose the last output.
  Task<> close_gracefully(Duration timeout);

  // Sends the queued output and gives up the connection, with any unconsumed input. Only
  // destruction is valid afterwards.
  Task<Result<DetachedStream>> detach();

  virtual std::string get_peer_name() const = 0;

  // Valid once a byte has been read. A Network without authentication trusts every peer.
  virtual Identity get_peer_identity() const { return {}; }

  // Fails the stream, before it sends any later output, unless the peer has one of `roles`.
  virtual void require_peer_role(RoleSet /*roles*/) {}

 protected:
  OutputQueue& get_output() { return output_; }

  void request_flush(Instant deadline = kEndOfIteration) {
    if (deadline < flush_deadline_) {
      schedule_flush(deadline);
    }
  }

 private:
  // As read_available(), without the input buffer. `destination` is not empty.
  virtual Result<size_t> receive_bytes(MutableByteSpan destination) = 0;

  // Removes from get_output() what it can send, and arranges a request_flush() for any remainder.
  virtual void send_output() = 0;

  // As detach(), without the input buffer.
  virtual Task<Result<DetachedStream>> detach_connection() = 0;

  Result<ByteSpan> fill_input(size_t min_size);
  void schedule_flush(Instant deadline);

  MutableByteSpan input_;  // The unconsumed part of `input_buffer_`.
  Buffer input_buffer_;
  OutputQueue output_;
  Instant flush_deadline_ = Instant::max();
  Callback flusher_{[this] { flush(); }};
};

class [[nodiscard]] Stream::ReadableAwaiter final : public Waiter {
 public:
  explicit ReadableAwaiter(Stream& stream) : stream_(stream) {}

  void await_suspend(std::coroutine_handle<> handle) {
    record_suspension(handle);
    set_background(stream_.flusher_.is_background());
    stream_.notify_when_readable(*this);
  }

 private:
  Stream& stream_;
};

inline Stream::ReadableAwaiter Stream::wait_readable() { return ReadableAwaiter(*this); }

}  // namespace caldera
