#include "runtime/uring/socket_stream.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <boost/container/static_vector.hpp>
#include <system_error>

#include "base/counters.h"
#include "base/units.h"
#include "runtime/uring/io_vector.h"
#include "runtime/uring/socket_network.h"
#include "runtime/wait.h"

namespace caldera::uring {
namespace {

// After this many bytes a reader must wait, so that one fast sender cannot occupy the loop.
constexpr size_t kMaxBytesPerWait = 512 * kKiB;

const Counter kBytesSent("network_bytes_sent");
const Counter kBytesReceived("network_bytes_received");

Error make_socket_error(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number)};
}

ssize_t send_buffers(int socket, std::span<const Buffer> buffers) {
  constexpr int kFlags = MSG_NOSIGNAL | MSG_DONTWAIT;
  if (buffers.size() == 1) {
    return ::send(socket, buffers[0].data(), buffers[0].size(), kFlags);
  }
  boost::container::static_vector<iovec, IOV_MAX> vectors;
  fill_io_vectors(buffers, vectors);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return ::sendmsg(socket, &message, kFlags);
}

}  // namespace

// Shared with the operations in flight, which may outlive the stream.
struct SocketStream::Polls {
  Polls(SocketStream& owner, FileDescriptor descriptor)
      : stream(&owner), socket(std::move(descriptor)) {}

  SocketStream* stream;  // Null after its destruction.
  FileDescriptor socket;
  Ring::Operation input{[this](int result) {
    if (stream != nullptr) {
      stream->handle_input_poll(result);
    }
  }};
  Ring::Operation output{[this](int /*result*/) {
    if (stream != nullptr) {
      stream->request_flush();
    }
  }};
};

SocketStream::SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name)
    : ring_(ring),
      polls_(std::make_shared<Polls>(*this, std::move(socket))),
      peer_name_(std::move(peer_name)) {
  start_input_poll();
}

// Sends what the socket accepts without waiting, and discards the rest.
SocketStream::~SocketStream() {
  flush();
  polls_->stream = nullptr;
  ring_.cancel_operation(polls_->output);
  end_input(make_socket_error(ECANCELED));
}

int SocketStream::get_descriptor() const { return polls_->socket.get_value(); }

void SocketStream::start_input_poll() {
  io_uring_sqe* entry = ring_.allocate_entry();
  io_uring_prep_poll_multishot(entry, get_descriptor(), POLLIN | POLLRDHUP);
  ring_.start_operation(entry, polls_->input, polls_);
}

void SocketStream::handle_input_poll(int result) {
  if (result < 0) {
    end_input(make_socket_error(-result));
    return;
  }
  is_readable_ = true;
  has_hangup_ = has_hangup_ || (result & (POLLRDHUP | POLLHUP | POLLERR)) != 0;
  became_readable_.notify_all();
  if (!polls_->input.is_in_flight() && !input_error_) {
    start_input_poll();  // The kernel ends a multishot poll when the completion queue overflows.
  }
}

void SocketStream::end_input(Error error) {
  if (!input_error_) {
    input_error_ = std::move(error);
    ring_.cancel_operation(polls_->input);
    became_readable_.notify_all();
  }
}

void SocketStream::notify_when_readable(Runnable& reader) {
  bytes_since_wait_ = 0;
  if (is_readable_ || input_error_) {
    Scheduler::get_current().schedule_after_poll(reader);
  } else {
    became_readable_.add_waiter(reader);
  }
}

Result<size_t> SocketStream::receive_bytes(MutableByteSpan destination) {
  if (input_error_) {
    return std::unexpected(*input_error_);
  }
  if (!is_readable_ || bytes_since_wait_ >= kMaxBytesPerWait) {
    return 0;
  }
  const ssize_t result =
      ::recv(get_descriptor(), destination.data(), destination.size(), MSG_DONTWAIT);
  if (result == 0 || (result < 0 && errno != EAGAIN)) {
    end_input(result == 0 ? Error{ErrorCode::kUnavailable, "the peer closed the connection"}
                          : make_socket_error(errno));
    return std::unexpected(*input_error_);
  }
  const size_t byte_count = std::max<ssize_t>(result, 0);
  // A short read has drained the socket, and new data triggers the poll again. A hangup that was
  // already reported does not.
  is_readable_ = has_hangup_ || byte_count == destination.size();
  bytes_since_wait_ += byte_count;
  kBytesReceived.add(byte_count);
  return byte_count;
}

void SocketStream::send_output() {
  if (polls_->output.is_in_flight()) {
    return;
  }
  ring_.submit_entries();  // Disk requests start first, so that they overlap with the send.
  OutputQueue& output = get_output();
  const ssize_t result =
      has_output_failed_ ? 0 : send_buffers(get_descriptor(), output.get_buffers());
  if (result < 0 && errno != EAGAIN) {
    has_output_failed_ = true;
    end_input(make_socket_error(errno));
  }
  const size_t byte_count = std::max<ssize_t>(result, 0);
  kBytesSent.add(byte_count);
  output.remove_prefix(has_output_failed_ ? output.get_size() : byte_count);
  sent_.notify_all();
  if (output.get_size() > 0) {
    io_uring_sqe* entry = ring_.allocate_entry();
    io_uring_prep_poll_add(entry, get_descriptor(), POLLOUT);
    ring_.start_operation(entry, polls_->output, polls_);
  }
}

bool SocketStream::is_output_acknowledged() const {
  int byte_count = 0;
  if (has_output_failed_ || ::ioctl(get_descriptor(), SIOCOUTQ, &byte_count) != 0) {
    return false;
  }
  // A Unix socket counts the bytes that its peer has received and not read.
  int domain = 0;
  socklen_t size = sizeof(domain);
  return byte_count == 0 ||
         (::getsockopt(get_descriptor(), SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 &&
          domain == AF_UNIX);
}

Stream::PeerState SocketStream::get_peer_state() const {
  pollfd request{.fd = get_descriptor(), .events = POLLRDHUP};
  if (::poll(&request, 1, 0) <= 0) {
    return PeerState::kOpen;
  }
  return request.revents == POLLRDHUP ? PeerState::kOutputEnded : PeerState::kClosed;
}

pid_t SocketStream::get_peer_process_id() const {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  ::getsockopt(get_descriptor(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.pid;
}

ino_t SocketStream::get_inode_number() const {
  struct stat status{};
  ::fstat(get_descriptor(), &status);
  return status.st_ino;
}

uint32_t SocketStream::count_lost_packets() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return subtract_saturating(info.tcpi_total_retrans, info.tcpi_dsack_dups);
}

void SocketStream::enable_abortive_close() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

Task<> SocketStream::wait_writable(size_t queued_bytes_limit) {
  while (get_queued_bytes() > queued_bytes_limit) {
    co_await sent_.wait();
  }
}

Task<> SocketStream::end_output() {
  co_await wait_writable(0);
  ::shutdown(get_descriptor(), SHUT_WR);
}

Task<Result<DetachedStream>> SocketStream::detach_connection() {
  co_await wait_writable(0);
  if (has_output_failed_) {
    co_return make_error(ErrorCode::kUnavailable, "connection to {} has failed", peer_name_);
  }
  end_input(make_socket_error(ECANCELED));
  co_return [socket = std::move(polls_->socket),
             peer_name = peer_name_](Network& network) mutable -> std::unique_ptr<Stream> {
    return std::make_unique<SocketStream>(dynamic_cast<SocketNetwork&>(network).get_ring(),
                                          std::move(socket), std::move(peer_name));
  };
}

}  // namespace caldera::uring
