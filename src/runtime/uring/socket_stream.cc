#include "runtime/uring/socket_stream.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/container/static_vector.hpp>
#include <system_error>

#include "base/counters.h"
#include "base/units.h"
#include "runtime/uring/io_vector.h"
#include "runtime/uring/socket_network.h"
#include "runtime/uring/worker_pool.h"
#include "runtime/wait.h"

namespace caldera::uring {
namespace {

// After this many bytes a reader must wait, so that one fast sender cannot occupy the loop.
constexpr size_t kMaxBytesPerWait = 512 * kKiB;

constexpr size_t kMaxOffloadedSize = kMiB;

const Counter kBytesSent("network_bytes_sent");
const Counter kBytesReceived("network_bytes_received");

// The Error::detail of a failure that no packet of the peer's host has caused.
constexpr const char* kPeerUnreachable = "unreachable";

Error make_socket_error(int error_number) {
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number),
          error_number == ECONNRESET || error_number == EPIPE ? "" : kPeerUnreachable};
}

constexpr int kSendFlags = MSG_NOSIGNAL | MSG_DONTWAIT;

// These return a byte count or a negative error number.
ssize_t send_bytes(int socket, ByteSpan bytes) {
  const ssize_t result = ::send(socket, bytes.data(), bytes.size(), kSendFlags);
  return result < 0 ? -errno : result;
}

ssize_t send_buffers(int socket, std::span<const Buffer> buffers) {
  if (buffers.size() == 1) {
    return send_bytes(socket, buffers[0].get_bytes());
  }
  boost::container::static_vector<iovec, IOV_MAX> vectors;
  fill_io_vectors(buffers, vectors);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result = ::sendmsg(socket, &message, kSendFlags);
  return result < 0 ? -errno : result;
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

// The worker only reads the bytes of `input_`, whose Buffers stay with the stream's thread.
class SocketStream::SendJob final : public WorkerPool::Job {
 public:
  SendJob(std::shared_ptr<Polls> polls, BufferChain input, Encoder encode)
      : polls_(std::move(polls)), input_(std::move(input)), encode_(std::move(encode)) {}

  void execute() override {
    const int socket = polls_->socket.get_value();
    if (!encode_) {
      result_ = send_buffers(socket, to_span(input_));
      return;
    }
    thread_local std::string output;
    output.clear();
    result_ = encode_(to_span(input_), output) ? send_bytes(socket, to_bytes(output)) : -EPROTO;
    unsent_output_ = output.substr(std::max<ssize_t>(result_, 0));
  }

  void finish() override {
    if (!encode_) {
      remove_transferred_bytes(input_, std::max<ssize_t>(result_, 0));
    } else {
      input_.clear();
      if (!unsent_output_.empty()) {
        input_.push_back(Buffer::copy_from(to_bytes(unsent_output_)));
      }
    }
    if (polls_->stream != nullptr) {
      polls_->stream->finish_offloaded_send(std::move(input_), result_);
    }
  }

 private:
  std::shared_ptr<Polls> polls_;
  BufferChain input_;
  Encoder encode_;
  std::string unsent_output_;
  ssize_t result_ = 0;
};

SocketStream::SocketStream(Ring& ring, FileDescriptor socket, std::string peer_name,
                           InputPoller* input_poller)
    : ring_(ring),
      input_poller_(input_poller),
      polls_(std::make_shared<Polls>(*this, std::move(socket))),
      peer_name_(std::move(peer_name)) {
  if (input_poller_ == nullptr) {
    start_input_poll();
  } else if (const int error_number = input_poller_->add_socket(get_descriptor(), input_handler_)) {
    end_input(make_socket_error(error_number));
  }
}

// Sends what the socket accepts without waiting, and discards the rest.
SocketStream::~SocketStream() {
  polls_->stream = nullptr;
  flush();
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
  if (input_poller_ == nullptr && !polls_->input.is_in_flight() && !input_error_) {
    start_input_poll();  // The kernel ends a multishot poll when the completion queue overflows.
  }
}

// Once `pending_error_` has been taken from the socket, a receive or send reports only a close.
void SocketStream::end_input(Error error) {
  if (!input_error_) {
    input_error_ = pending_error_ != 0 ? make_socket_error(pending_error_) : std::move(error);
    ring_.cancel_operation(polls_->input);
    if (input_poller_ != nullptr) {
      input_poller_->remove_socket(get_descriptor());
    }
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
  if (polls_->output.is_in_flight() || has_offloaded_output()) {
    return;
  }
  OutputQueue& output = get_output();
  if (!is_next_send_inline_ && should_offload(output.get_size())) {
    offload_output(output);
    return;
  }
  ring_.submit_entries();  // Disk requests start first, so that they overlap with the send.
  const ssize_t result =
      has_output_failed_ ? 0 : send_buffers(get_descriptor(), output.get_buffers());
  output.remove_prefix(std::max<ssize_t>(result, 0));
  record_send_result(result);
  start_output_poll();
}

bool SocketStream::should_offload(size_t byte_count) {
  WorkerPool* const pool = ring_.get_worker_pool();
  return pool != nullptr && !has_output_failed_ && polls_->stream != nullptr &&
         pool->should_offload(byte_count);
}

void SocketStream::offload_output(OutputQueue& input, Encoder encode) {
  CALDERA_ASSERT(!has_offloaded_output() && input.get_size() > 0 &&
                 (&input == &get_output() || get_queued_bytes() == 0));
  BufferChain prefix;
  for (const Buffer& buffer : input.get_buffers()) {
    if (offloaded_size_ == kMaxOffloadedSize) {
      break;
    }
    prefix.push_back(
        buffer.get_slice(0, std::min(buffer.size(), kMaxOffloadedSize - offloaded_size_)));
    offloaded_size_ += prefix.back().size();
  }
  input.remove_prefix(offloaded_size_);
  ring_.get_worker_pool()->submit_job(
      std::make_unique<SendJob>(polls_, std::move(prefix), std::move(encode)), offloaded_size_);
}

void SocketStream::finish_offloaded_send(BufferChain unsent, ssize_t result) {
  offloaded_size_ = 0;
  OutputQueue& output = get_output();
  const bool is_partial = !unsent.empty();
  if (is_partial) {
    unsent.insert(unsent.end(), output.get_buffers().begin(), output.get_buffers().end());
    output.remove_prefix(output.get_size());
    for (Buffer& buffer : unsent) {
      output.append_buffer(std::move(buffer));
    }
  }
  record_send_result(result);
  if (is_partial) {
    start_output_poll();
  } else if (output.get_size() > 0) {
    request_flush();
  }
}

// `result` is a byte count or a negative error number.
void SocketStream::record_send_result(ssize_t result) {
  if (result < 0 && result != -EAGAIN) {
    has_output_failed_ = true;
    end_input(make_socket_error(static_cast<int>(-result)));
  }
  kBytesSent.add(std::max<ssize_t>(result, 0));
  if (has_output_failed_) {
    get_output().remove_prefix(get_output().get_size());
  }
  sent_.notify_all();
}

void SocketStream::start_output_poll() {
  if (get_output().get_size() > 0) {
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

bool SocketStream::is_closed_by_peer() const {
  if (input_error_) {
    return input_error_->detail != kPeerUnreachable;
  }
  const PeerState state = get_peer_state();
  if (state != PeerState::kClosed) {
    return state == PeerState::kOutputEnded;
  }
  if (socklen_t size = sizeof(pending_error_); pending_error_ == 0) {
    ::getsockopt(get_descriptor(), SOL_SOCKET, SO_ERROR, &pending_error_, &size);
  }
  // The send of a worker may have taken the error.
  return pending_error_ == 0 ? !has_offloaded_output()
                             : make_socket_error(pending_error_).detail != kPeerUnreachable;
}

Stream::PeerState SocketStream::get_peer_state() const {
  pollfd request{.fd = get_descriptor(), .events = POLLRDHUP};
  if (::poll(&request, 1, 0) <= 0) {
    return PeerState::kOpen;
  }
  return request.revents == POLLRDHUP ? PeerState::kOutputEnded : PeerState::kClosed;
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
    auto& target = dynamic_cast<SocketNetwork&>(network);
    return std::make_unique<SocketStream>(target.get_ring(), std::move(socket),
                                          std::move(peer_name), target.get_input_poller());
  };
}

}  // namespace caldera::uring
