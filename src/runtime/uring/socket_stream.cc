#include "runtime/uring/socket_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <system_error>

#include "base/counters.h"
#include "base/units.h"
#include "runtime/uring/io_vector.h"
#include "runtime/uring/socket_network.h"
#include "runtime/wait.h"

namespace caldera::uring {
namespace {

// Each receive call also fills a buffer of this size, so small reads share one system call.
constexpr size_t kReadAheadSize = 64 * kKiB;

// After this many bytes a reader must wait, so that one fast sender cannot occupy the loop.
constexpr size_t kMaxBytesPerWait = 512 * kKiB;

// An empty output queue with a larger capacity is freed.
constexpr size_t kMaxRetainedQueueCapacity = 128;

const Counter kBytesSent("network_bytes_sent");
const Counter kBytesReceived("network_bytes_received");

Error make_socket_error(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number)};
}

}  // namespace

// The receiving half. A multishot poll reports readiness, and recvmsg() copies straight to the
// reader's memory. Unread input stays in the kernel, where flow control bounds it.
class SocketInput : public std::enable_shared_from_this<SocketInput> {
 public:
  SocketInput(Ring& ring, std::shared_ptr<FileDescriptor> socket, Buffer unread_input)
      : ring_(ring), socket_(std::move(socket)), read_ahead_(std::move(unread_input)) {}

  void start_poll() {
    io_uring_sqe* entry = ring_.allocate_entry();
    io_uring_prep_poll_multishot(entry, socket_->get_value(), POLLIN | POLLRDHUP);
    ring_.start_operation(entry, poll_, shared_from_this());
  }

  // Makes reads fail with `error` once the bytes that were read ahead are consumed.
  void end_input(Error error) {
    if (!error_) {
      error_ = std::move(error);
      ring_.cancel_operation(poll_);
      became_readable_.notify_all();
    }
  }

  ByteSpan get_unread_bytes() const { return read_ahead_.get_bytes(); }

  Result<size_t> read_available(MutableByteSpan destination) {
    if (!read_ahead_.empty()) {
      const size_t length = std::min(destination.size(), read_ahead_.size());
      copy_bytes(read_ahead_.get_bytes().first(length), destination);
      set_read_ahead(length, read_ahead_.size() - length);
      return length;
    }
    if (error_) {
      return std::unexpected(*error_);
    }
    if (!is_readable_ || bytes_since_wait_ >= kMaxBytesPerWait) {
      return 0;
    }
    return receive_bytes(destination);
  }

  Task<> wait_readable() {
    bytes_since_wait_ = 0;
    if (is_readable_ || error_ || !read_ahead_.empty()) {
      co_await yield_to_loop();
    } else {
      co_await became_readable_.wait();
    }
  }

 private:
  void set_read_ahead(size_t offset, size_t length) {
    read_ahead_ = length == 0 ? Buffer() : read_ahead_.get_slice(offset, length);
  }

  Result<size_t> receive_bytes(MutableByteSpan destination) {
    read_ahead_ = Buffer::allocate(kReadAheadSize);
    std::array<iovec, 2> vectors{
        {{destination.data(), destination.size()}, {read_ahead_.data(), kReadAheadSize}}};
    msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = ::recvmsg(socket_->get_value(), &message, MSG_DONTWAIT);
    const int error_number = errno;
    const size_t byte_count = std::max<ssize_t>(result, 0);
    const size_t direct_count = std::min(byte_count, destination.size());
    set_read_ahead(0, byte_count - direct_count);
    if (result == 0 || (result < 0 && error_number != EAGAIN)) {
      end_input(result == 0 ? Error{ErrorCode::kUnavailable, "the peer closed the connection"}
                            : make_socket_error(error_number));
      return std::unexpected(*error_);
    }
    // A short read has drained the socket, and new data triggers the poll again. A hangup that was
    // already reported does not.
    is_readable_ = has_hangup_ || byte_count == destination.size() + kReadAheadSize;
    bytes_since_wait_ += byte_count;
    kBytesReceived.add(byte_count);
    return direct_count;
  }

  void handle_poll(int result) {
    if (result < 0) {
      end_input(make_socket_error(-result));
      return;
    }
    is_readable_ = true;
    has_hangup_ = has_hangup_ || (result & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
    became_readable_.notify_all();
    if (!poll_.is_in_flight() && !error_) {
      start_poll();  // The kernel ends a multishot poll when the completion queue overflows.
    }
  }

  Ring& ring_;
  std::shared_ptr<FileDescriptor> socket_;
  Ring::Operation poll_{[this](int result) { handle_poll(result); }};
  Buffer read_ahead_;
  size_t bytes_since_wait_ = 0;
  bool is_readable_ = false;
  bool has_hangup_ = false;
  std::optional<Error> error_;
  WaitQueue became_readable_;
};

// The sending half. One sendmsg() takes the output of a loop iteration, and a poll waits for space
// for any remainder. A send through the ring would cost another iteration for its completion.
class SocketOutput : public std::enable_shared_from_this<SocketOutput> {
 public:
  SocketOutput(Ring& ring, std::shared_ptr<FileDescriptor> socket,
               std::shared_ptr<SocketInput> input)
      : ring_(ring), socket_(std::move(socket)), input_(std::move(input)) {}

  size_t get_queued_bytes() const { return queued_bytes_; }
  bool is_closed() const { return is_closed_; }

  void write(Buffer buffer) {
    if (!is_closed_ && !buffer.empty()) {
      queued_bytes_ += buffer.size();
      queue_.push_back(std::move(buffer));
      if (!poll_.is_in_flight()) {
        ring_.run_before_wait(flush_);
      }
    }
  }

  Task<> wait_writable(size_t queued_bytes_limit) {
    while (queued_bytes_ > queued_bytes_limit) {
      co_await sent_.wait();
    }
  }

  // Sends what the socket accepts without waiting, and discards the rest.
  void close_output() {
    if (flush_.is_pending()) {
      flush_.cancel();
      send_bytes();
    }
    is_closed_ = true;
    ring_.cancel_operation(poll_);
  }

 private:
  // Returns the number of queued bytes that the socket has accepted.
  size_t send_bytes() {
    boost::container::static_vector<iovec, IOV_MAX> vectors;
    fill_io_vectors(queue_, vectors);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = ::sendmsg(socket_->get_value(), &message, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result < 0 && errno != EAGAIN) {
      is_closed_ = true;
      input_->end_input(make_socket_error(errno));
    }
    const size_t byte_count = std::max<ssize_t>(result, 0);
    kBytesSent.add(byte_count);
    return byte_count;
  }

  void flush_queue() {
    const size_t sent_count = is_closed_ ? 0 : send_bytes();
    const size_t byte_count = is_closed_ ? queued_bytes_ : sent_count;
    remove_transferred_bytes(queue_, byte_count);
    queued_bytes_ -= byte_count;
    sent_.notify_all();
    if (!queue_.empty()) {
      io_uring_sqe* entry = ring_.allocate_entry();
      io_uring_prep_poll_add(entry, socket_->get_value(), POLLOUT);
      ring_.start_operation(entry, poll_, shared_from_this());
    } else if (queue_.capacity() > kMaxRetainedQueueCapacity) {
      queue_ = std::vector<Buffer>();
    }
  }

  Ring& ring_;
  std::shared_ptr<FileDescriptor> socket_;
  std::shared_ptr<SocketInput> input_;
  Ring::Operation poll_{[this](int /*result*/) { ring_.run_before_wait(flush_); }};
  Callback flush_{[this] { flush_queue(); }};
  std::vector<Buffer> queue_;
  size_t queued_bytes_ = 0;
  bool is_closed_ = false;
  WaitQueue sent_;
};

SocketStream::SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name,
                           Buffer unread_input)
    : socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      input_(std::make_shared<SocketInput>(ring, socket_, std::move(unread_input))),
      output_(std::make_shared<SocketOutput>(ring, socket_, input_)),
      peer_name_(std::move(peer_name)) {
  input_->start_poll();
}

SocketStream::~SocketStream() {
  output_->close_output();
  input_->end_input(make_socket_error(ECANCELED));
}

Result<size_t> SocketStream::read_available(MutableByteSpan destination) {
  return input_->read_available(destination);
}

Task<> SocketStream::wait_readable() { return input_->wait_readable(); }

void SocketStream::write(Buffer buffer) { output_->write(std::move(buffer)); }

size_t SocketStream::get_queued_bytes() const { return output_->get_queued_bytes(); }

bool SocketStream::is_output_acknowledged() const {
  int byte_count = 0;
  return ::ioctl(socket_->get_value(), SIOCOUTQ, &byte_count) == 0 && byte_count == 0;
}

void SocketStream::enable_abortive_close() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket_->get_value(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

Task<> SocketStream::wait_writable(size_t queued_bytes_limit) {
  return output_->wait_writable(queued_bytes_limit);
}

Task<> SocketStream::end_output() {
  co_await output_->wait_writable(0);
  ::shutdown(socket_->get_value(), SHUT_WR);
}

Task<Result<DetachedStream>> SocketStream::detach() {
  co_await output_->wait_writable(0);
  if (output_->is_closed()) {
    co_return make_error(ErrorCode::kUnavailable, "connection to {} has failed", peer_name_);
  }
  input_->end_input(make_socket_error(ECANCELED));
  // The input travels as a string, because a Buffer must stay on its thread.
  co_return [socket = std::move(*socket_), peer_name = peer_name_,
             input = std::string(to_string_view(input_->get_unread_bytes()))](
                Network& network) mutable -> std::unique_ptr<Stream> {
    return std::make_unique<SocketStream>(dynamic_cast<SocketNetwork&>(network).get_ring(),
                                          std::move(socket), std::move(peer_name),
                                          Buffer::copy_from(to_bytes(input)));
  };
}

}  // namespace caldera::uring
