#include "relay/logged_stream.h"

#include <poll.h>
#include <sys/socket.h>

namespace caldera::relay {
namespace {

constexpr Duration kMemoryReleaseDelay = 2s;
constexpr short kInputEvents = POLLIN | POLLRDHUP;

}  // namespace

// Shared with the operations in flight, which may outlive the stream.
struct LoggedStream::Poll {
  Poll(LoggedStream& owner, FileDescriptor descriptor)
      : stream(&owner), socket(std::move(descriptor)) {}

  LoggedStream* stream;  // Null after its destruction.
  FileDescriptor socket;
  uring::Ring::Operation input{[this](int result) {
    if (stream != nullptr) {
      stream->handle_input_events(std::max(result, 0));
    }
  }};
};

LoggedStream::LoggedStream(uring::Ring& ring, FileDescriptor socket,
                           std::unique_ptr<ConnectionLog> log)
    : ring_(ring), poll_(std::make_shared<Poll>(*this, std::move(socket))), log_(std::move(log)) {
  // The logged writes of a guest that has exited must not start.
  pollfd request{.fd = get_socket().get_value(), .events = kInputEvents};
  poll(&request, 1, 0);
  handle_input_events(request.revents);
  output_waiter_.spawn(flush_when_writable());
}

LoggedStream::~LoggedStream() {
  flush();
  shutdown(get_socket().get_value(), SHUT_RDWR);
  poll_->stream = nullptr;
  ring_.cancel_operation(poll_->input);
}

const FileDescriptor& LoggedStream::get_socket() const { return poll_->socket; }

bool LoggedStream::has_received_disconnect() {
  while (get_peer_state() == PeerState::kClosed && log_->receive_input(get_socket(), kMiB) > 0) {
  }
  return log_->has_disconnect_request();
}

void LoggedStream::start_input_poll() {
  io_uring_sqe* entry = ring_.allocate_entry();
  io_uring_prep_poll_multishot(entry, get_socket().get_value(), kInputEvents);
  ring_.start_operation(entry, poll_->input, poll_);
}

void LoggedStream::handle_input_events(int events) {
  is_readable_ = true;
  has_peer_closed_ |= (events & (POLLHUP | POLLERR)) != 0;
  has_input_ended_ |= has_peer_closed_ || (events & POLLRDHUP) != 0;
  became_readable_.notify_all();
  if (!poll_->input.is_in_flight()) {
    start_input_poll();
  }
}

void LoggedStream::notify_when_readable(Runnable& reader) {
  if (is_readable_ && !is_log_full_) {
    Scheduler::get_current().schedule_after_poll(reader);
  } else {
    became_readable_.add_waiter(reader);
  }
}

Result<size_t> LoggedStream::receive_bytes(MutableByteSpan destination) {
  if (const size_t byte_count = log_->read_input(destination); byte_count > 0 || !is_readable_) {
    return byte_count;
  }
  // A request leaves the log only when its reply enters it, which waits for the peer to receive.
  is_log_full_ = get_queued_bytes() > 0 && log_->is_full(destination.size());
  if (is_log_full_) {
    return 0;
  }
  postpone_memory_release();
  const ssize_t result = log_->receive_input(get_socket(), destination.size());
  if (result == 0 || (result < 0 && errno != EAGAIN)) {
    has_input_ended_ |= result == 0;  // The poll may report it only later.
    return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  // A short read has drained the socket, and only new data triggers the poll again.
  is_readable_ = has_input_ended_ || result == std::ssize(destination);
  return log_->read_input(destination);
}

// After a failure, the replies are discarded, and the input continues up to a possible DISC.
void LoggedStream::send_output() {
  postpone_memory_release();
  while (!has_output_failed_ && get_queued_bytes() > 0) {
    if (log_->get_unsent_size() == 0) {
      log_->add_replies(get_output());
    }
    has_output_failed_ = log_->send_output(get_socket()) < 0 && errno != EAGAIN;
    if (log_->get_unsent_size() > 0) {
      break;
    }
  }
  if (has_output_failed_) {
    shutdown(get_socket().get_value(), SHUT_RD);  // Bounds the input, which stays in the log.
    get_output().remove_prefix(get_output().get_size());
  }
  if (std::exchange(is_log_full_, false)) {
    became_readable_.notify_all();
  }
  sent_.notify_all();
  if (get_queued_bytes() > 0 && output_waiter_.empty()) {
    output_waiter_.spawn(flush_when_writable());
  }
}

Task<> LoggedStream::flush_when_writable() {
  while (get_queued_bytes() > 0) {
    io_uring_sqe entry{};
    io_uring_prep_poll_add(&entry, get_socket().get_value(), POLLOUT);
    co_await ring_.execute_entry(entry, poll_);
    send_output();
  }
}

void LoggedStream::postpone_memory_release() {
  idle_timer_.set_deadline(get_cached_time() + kMemoryReleaseDelay);
}

size_t LoggedStream::get_queued_bytes() const {
  return has_output_failed_ ? 0 : Stream::get_queued_bytes() + log_->get_unsent_size();
}

// A Unix socket reports a close without a probe, so kOutputEnded is not needed.
Stream::PeerState LoggedStream::get_peer_state() const {
  return has_peer_closed_ || has_output_failed_ ? PeerState::kClosed : PeerState::kOpen;
}

Task<> LoggedStream::wait_writable(size_t queued_bytes_limit) {
  while (get_queued_bytes() > queued_bytes_limit) {
    co_await sent_.wait();
  }
}

Task<> LoggedStream::end_output() {
  co_await wait_writable(0);
  shutdown(get_socket().get_value(), SHUT_WR);
}

Task<Result<DetachedStream>> LoggedStream::detach_connection() {
  co_return make_error(ErrorCode::kUnsupported, "a guest's connection stays on its thread");
}

}  // namespace caldera::relay
