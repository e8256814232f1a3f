#include "rpc/client_connection.h"

#include "base/counters.h"
#include "base/units.h"
#include "rpc/error_details.h"

namespace caldera::rpc {
namespace {

// Equal to the first SYN retransmission timeout, so no attempt waits in an exponential backoff.
constexpr Duration kConnectTimeout = 1s;

// A live server sends a frame within kHeartbeatDelay of receiving a request.
constexpr Duration kResponseTimeout = 1500ms;

// Replaces kResponseTimeout for the first frame. A TLS handshake takes milliseconds of CPU time,
// and a restarted server has one to perform for each of its clients.
constexpr Duration kHandshakeTimeout = 4s;

// A control connection outlasts both timeouts while the server's host acknowledges its output. One
// check may precede the acknowledgement of a new request, so it takes two to close the connection.
constexpr Duration kOverloadedServerTimeout = 30s;
constexpr Duration kAcknowledgementCheckInterval = 400ms;
constexpr int kMaxUnacknowledgedCheckCount = 2;

constexpr Duration kReconnectBackoff = 20ms;

// Each attempt with rejected credentials costs the server a TLS handshake.
constexpr Duration kRejectionBackoff = 1s;

// Twice this is below the server's idle timeout, so a request never races with the server's close.
constexpr Duration kIdleCheckInterval = 30s;

constexpr size_t kMaxStreamQueueBytes = 4 * kMiB;
constexpr size_t kMaxQueuedNotificationBytes = 16 * kMiB;

const Counter kConnectionsOpened("rpc_connections_opened");
const Counter kNotificationsDropped("rpc_notifications_dropped");

std::string_view get_failure_detail(const Error& stream_error) {
  switch (stream_error.code) {
    case ErrorCode::kUnsupported:
      return kIncompatibleReleaseDetail;
    case ErrorCode::kPermissionDenied:
      return kRejectedCredentialsDetail;
    default:
      return "";
  }
}

}  // namespace

ClientConnection::Call::Call(ClientConnection& connection, uint64_t request_id,
                             OutgoingFrame request)
    : connection_(connection), request_id_(request_id) {
  connection.calls_.emplace(request_id, this);
  if (!connection.try_write(request)) {
    request_.frame = std::move(request);
    connection.enqueue_request(request_);
  }
}

ClientConnection::Call::~Call() {
  if (!result_) {
    connection_.calls_.erase(request_id_);
  }
}

void ClientConnection::Call::set_result(Result<IncomingFrame> result) {
  result_ = std::move(result);
  request_.unlink();
  finished_.notify_all();
}

ClientConnection::ClientConnection(Address address, Lane lane)
    : address_(std::move(address)),
      lane_(lane),
      response_timer_([this] { handle_response_timeout(); }),
      idle_timer_([this] { check_idle(); }) {}

ClientConnection::~ClientConnection() { close_connection("the client was destroyed"); }

Task<> ClientConnection::run(Network& network) {
  response_timer_.schedule_at(get_time() + kConnectTimeout);
  idle_timer_.schedule_at(get_time() + kIdleCheckInterval);
  TaskScope scope;
  scope.spawn(connect_and_read(network));
  while (!failure_) {
    co_await closed_.wait();
  }
  scope.cancel_all();
  stream_.reset();
  if (is_refused_) {
    co_await sleep_for(failure_->detail == kRejectedCredentialsDetail ? kRejectionBackoff
                                                                      : kReconnectBackoff);
  }
}

void ClientConnection::send_notification(OutgoingFrame request) {
  if (try_write(request)) {
    return;
  }
  if (queued_notification_bytes_ >= kMaxQueuedNotificationBytes) {
    kNotificationsDropped.add();
    return;
  }
  queued_notification_bytes_ += request.get_size();
  QueuedRequest& queued = queued_notifications_.emplace_back();
  queued.frame = std::move(request);
  queued.is_notification = true;
  enqueue_request(queued);
}

Task<> ClientConnection::connect_and_read(Network& network) {
  Result<std::unique_ptr<Stream>> stream = co_await network.connect(address_);
  if (!stream) {
    is_refused_ = true;
    close_connection(stream.error().message);
    co_return;
  }
  kConnectionsOpened.add();
  stream_ = *std::move(stream);
  stream_->require_peer_role(server_roles_);
  // A heartbeat that is retransmitted after a partition would make an exited node count as up.
  stream_->enable_abortive_close();
  response_timer_.cancel();
  TaskScope writer;
  writer.spawn(write_queued_requests());
  const Status status = co_await read_replies();
  is_refused_ = !has_received_frame_;
  close_connection(status.error().message, get_failure_detail(status.error()));
}

Task<Status> ClientConnection::read_replies() {
  FrameReader reader(*stream_);
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<IncomingFrame> frame, reader.read_frame());
    if (reader.take_progress()) {
      response_timer_.cancel();
    }
    if (frame) {
      has_received_frame_ = true;
      CO_RETURN_IF_ERROR(complete_call(*std::move(frame)));
    } else {
      if (reader.is_inside_frame()) {
        expect_response();
      }
      co_await stream_->wait_readable();
    }
  }
}

Task<> ClientConnection::write_queued_requests() {
  while (!failure_) {
    if (queue_.empty()) {
      co_await queue_changed_.wait();
    } else if (stream_->get_queued_bytes() > kMaxStreamQueueBytes) {
      co_await stream_->wait_writable(kMaxStreamQueueBytes);
      co_await yield_to_loop();  // If the stream has failed, the reader closes the connection.
    } else {
      QueuedRequest& request = queue_.front();
      request.unlink();
      OutgoingFrame frame = std::move(request.frame);
      if (request.is_notification) {
        queued_notification_bytes_ -= frame.get_size();
        queued_notifications_.pop_front();
      }
      expect_response();
      write_frame(*stream_, std::move(frame));
    }
  }
}

Status ClientConnection::complete_call(IncomingFrame frame) {
  const FrameKind kind = frame.header.kind;
  if (kind == FrameKind::kHeartbeat) {
    return {};
  }
  if (kind != FrameKind::kResponse && kind != FrameKind::kError) {
    return make_error(ErrorCode::kCorrupt, "RPC frame has kind {}, expected a reply",
                      std::to_underlying(kind));
  }
  const auto position = calls_.find(frame.header.request_id);
  if (position == calls_.end()) {
    return {};  // The call has timed out or was cancelled.
  }
  Call& call = *position->second;
  calls_.erase(position);
  if (kind == FrameKind::kError) {
    call.set_result(std::unexpected(parse_error_body(frame.body)));
  } else {
    call.set_result(std::move(frame));
  }
  return {};
}

bool ClientConnection::try_write(OutgoingFrame& request) {
  expect_response();
  if (!stream_ || !queue_.empty() || stream_->get_queued_bytes() > kMaxStreamQueueBytes) {
    return false;
  }
  write_frame(*stream_, std::move(request));
  return true;
}

void ClientConnection::enqueue_request(QueuedRequest& request) {
  queue_.push_back(request);
  queue_changed_.notify_all();
}

void ClientConnection::expect_response() {
  was_used_since_idle_check_ = true;
  if (!response_timer_.is_pending()) {
    silence_start_time_ = get_time();
    unacknowledged_check_count_ = 0;
    response_timer_.schedule_at(silence_start_time_ +
                                (has_received_frame_ ? kResponseTimeout : kHandshakeTimeout));
  }
}

void ClientConnection::handle_response_timeout() {
  if (stream_ && lane_ == Lane::kControl &&
      get_time() - silence_start_time_ < kOverloadedServerTimeout) {
    unacknowledged_check_count_ =
        stream_->is_output_acknowledged() ? 0 : unacknowledged_check_count_ + 1;
    if (unacknowledged_check_count_ < kMaxUnacknowledgedCheckCount) {
      response_timer_.schedule_at(get_time() + kAcknowledgementCheckInterval);
      return;
    }
  }
  close_connection(stream_ ? "no response" : "connect timeout");
}

void ClientConnection::check_idle() {
  if (std::exchange(was_used_since_idle_check_, false) || !calls_.empty()) {
    idle_timer_.schedule_at(get_time() + kIdleCheckInterval);
  } else {
    close_connection("idle timeout");
  }
}

void ClientConnection::close_connection(std::string_view reason, std::string_view detail) {
  if (failure_) {
    return;
  }
  failure_ =
      make_error(ErrorCode::kUnavailable, "connection to {} failed: {}", address_, reason).error();
  failure_->detail = detail;
  for (const auto& [request_id, call] : calls_) {
    call->set_result(std::unexpected(*failure_));
  }
  calls_.clear();
  closed_.notify_all();
}

}  // namespace caldera::rpc
