#include "rpc/client_connection.h"

#include "base/counters.h"
#include "base/format_version.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "base/units.h"
#include "rpc/error_details.h"
#include "rpc/method_table.h"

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

// A call to a refused address fails after this time, so that a retry loop cannot block the thread.
constexpr Duration kRefusalDelay = 100us;

// Bounds the share of CPU time that the search for expired calls takes.
constexpr Duration kMinExpiryIntervalPerSlot = 1us;

// A request_id is the call's sequence number, followed by this many bits of its slot index.
constexpr int kSlotIndexBits = 20;
constexpr uint64_t kMaxSlotCount = uint64_t{1} << kSlotIndexBits;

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

Call::Call() = default;

Call::~Call() { cancel(); }

void Call::cancel() {
  if (connection_ != nullptr) {
    connection_->remove_call(*this);
  }
  failure_ = nullptr;
}

ClientConnection::ClientConnection(Address address, Lane lane)
    : lane_(lane), address_(std::move(address)) {
  // The timers have the reader's priority, so that input that arrived during a pause is read first.
  response_timer_.set_background(is_bulk_lane(lane));
  call_timer_.set_background(is_bulk_lane(lane));
}

Task<> ClientConnection::run(Network& network) {
  const ScopeExit release_resources([this] {  // A Channel may keep this object.
    close_connection("the client was destroyed");
    stream_.reset();
    needs_replacement_ = true;
  });
  response_timer_.set_deadline(get_time() + kConnectTimeout);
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

void ClientConnection::start_call(Call& call, RawMethod method, const OutgoingMessage& request,
                                  Duration timeout) {
  CALDERA_ASSERT(!call.is_pending());
  if (failure_) {
    fail_call(call, *failure_, get_time() + kRefusalDelay);
    return;
  }
  if (Status status = check_message_size(request); !status) {
    fail_call(call, std::move(status).error());
    return;
  }
  if (free_slot_indexes_.empty()) {
    if (slots_.size() == kMaxSlotCount) {
      fail_call(call, make_error(ErrorCode::kOverloaded, "connection to {} has {} pending calls",
                                 address_, slots_.size())
                          .error());
      return;
    }
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[slot_index] = &call;

  const Instant now = get_cached_time();
  call.connection_ = this;
  call.request_id_ = ++call_count_ << kSlotIndexBits | slot_index;
  call.start_time_ = now;
  call.timeout_ = std::min(timeout, Instant::max() - now);
  call.method_id_ = method.id;
  call_timer_.set_deadline(std::min(call_timer_.get_deadline(), now + call.timeout_));

  const FrameHeader header = prepare_request(method, call.request_id_);
  if (can_write()) {
    write_frame(*stream_, header, request);
  } else {
    call.queued_request_ = std::make_unique<QueuedRequest>(header, request);
    enqueue_request(*call.queued_request_);
  }
}

void ClientConnection::remove_call(Call& call) {
  const uint32_t slot_index = call.request_id_ % kMaxSlotCount;
  slots_[slot_index] = nullptr;
  free_slot_indexes_.push_back(slot_index);
  call.connection_ = nullptr;
  call.queued_request_ = nullptr;
}

Call* ClientConnection::find_call(uint64_t request_id) const {
  const size_t slot_index = request_id % kMaxSlotCount;
  Call* const call = slot_index < slots_.size() ? slots_[slot_index] : nullptr;
  return call != nullptr && call->request_id_ == request_id ? call : nullptr;
}

void ClientConnection::fail_call(Call& call, Error error, Instant time) {
  call.failure_ = std::make_unique<Callback>([&call, error = std::move(error)] {
    const std::unique_ptr<Callback> running_callback = std::move(call.failure_);
    call.handle_reply(std::unexpected(error));
  });
  scheduler_.schedule_at(*call.failure_, time);
}

void ClientConnection::send_notification(RawMethod method, const OutgoingMessage& request) {
  if (failure_) {
    return;
  }
  if (const Status status = check_message_size(request); !status) {
    log_error("rpc_notification_dropped", {{"method_id", method.id}, {"error", status.error()}});
    return;
  }
  const FrameHeader header = prepare_request(method, kNotificationId);
  if (can_write()) {
    write_frame(*stream_, header, request);
  } else if (queued_notification_bytes_ >= kMaxQueuedNotificationBytes) {
    kNotificationsDropped.add();
  } else {
    QueuedRequest& queued = queued_notifications_.emplace_back(header, request);
    queued_notification_bytes_ += queued.get_size();
    enqueue_request(queued);
  }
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
  if (is_bulk_lane(lane_)) {
    stream_->enable_background_priority();
  }
  response_timer_.clear_deadline();
  TaskScope writer;
  writer.spawn(write_queued_requests());
  const Status status = co_await read_replies();
  is_refused_ = !has_received_frame_;
  close_connection(status.error().message, get_failure_detail(status.error()));
}

Task<Status> ClientConnection::read_replies() {
  FrameReader reader(*stream_);
  while (true) {
    Result<bool> has_header;
    while ((has_header = reader.read_header()) && !*has_header) {
      co_await wait_for_input(reader);
    }
    CO_RETURN_IF_ERROR(std::move(has_header));
    const FrameHeader& header = reader.get_header();
    if (header.kind != FrameKind::kResponse && header.kind != FrameKind::kError &&
        header.kind != FrameKind::kHeartbeat) {
      co_return make_error(ErrorCode::kCorrupt, "RPC frame has kind {}, expected a reply",
                           std::to_underlying(header.kind));
    }
    if (Call* const call = header.payload_size > 0 ? find_call(header.request_id) : nullptr) {
      reader.set_payload_buffer(call->allocate_payload(header.payload_size));
    }

    Result<bool> has_content;
    while ((has_content = reader.read_content()) && !*has_content) {
      co_await wait_for_input(reader);
    }
    CO_RETURN_IF_ERROR(std::move(has_content));
    has_received_frame_ = true;
    acknowledge_input(reader);  // Before the handler, which may send the next request.
    if (Call* const call = find_call(header.request_id)) {  // A heartbeat has none.
      remove_call(*call);
      if (header.kind == FrameKind::kResponse) {
        call->handle_reply(reader.get_message());
      } else {
        call->handle_reply(std::unexpected(parse_error_body(reader.get_message().body)));
      }
    }
    reader.finish_frame();
  }
}

void ClientConnection::acknowledge_input(FrameReader& reader) {
  if (reader.take_progress()) {
    response_timer_.clear_deadline();
  }
}

Stream::ReadableAwaiter ClientConnection::wait_for_input(FrameReader& reader) {
  acknowledge_input(reader);
  if (reader.is_inside_frame()) {
    expect_response();
  }
  return stream_->wait_readable();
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
      expect_response();
      write_frame(*stream_, request.header,
                  {.body = request.body.get_bytes(), .payload = to_span(request.payload)});
      if (request.header.request_id == kNotificationId) {
        queued_notification_bytes_ -= request.get_size();
        queued_notifications_.pop_front();
      } else {
        find_call(request.header.request_id)->queued_request_ = nullptr;
      }
    }
  }
}

FrameHeader ClientConnection::prepare_request(RawMethod method, uint64_t request_id) {
  expect_response();
  if (std::exchange(last_method_id_, method.id) != method.id) {
    server_roles_ &= get_server_roles(method.id);
    if (stream_) {
      stream_->require_peer_role(server_roles_);
    }
  }
  return {.method_id = method.id,
          .request_id = request_id,
          .lane = lane_,
          .newest_format_version = kNewestFormatVersion};
}

bool ClientConnection::can_write() const {
  return stream_ && queue_.empty() && stream_->get_queued_bytes() <= kMaxStreamQueueBytes;
}

void ClientConnection::enqueue_request(QueuedRequest& request) {
  queue_.push_back(request);
  queue_changed_.notify_all();
}

void ClientConnection::expect_response() {
  was_used_since_idle_check_ = true;
  if (!response_timer_.is_set()) {
    silence_start_time_ = get_cached_time();
    unacknowledged_check_count_ = 0;
    response_timer_.set_deadline(silence_start_time_ +
                                 (has_received_frame_ ? kResponseTimeout : kHandshakeTimeout));
  }
}

void ClientConnection::handle_response_timeout() {
  if (stream_ && lane_ == Lane::kControl &&
      get_time() - silence_start_time_ < kOverloadedServerTimeout) {
    unacknowledged_check_count_ =
        stream_->is_output_acknowledged() ? 0 : unacknowledged_check_count_ + 1;
    if (unacknowledged_check_count_ < kMaxUnacknowledgedCheckCount) {
      response_timer_.set_deadline(get_time() + kAcknowledgementCheckInterval);
      return;
    }
  }
  close_connection(stream_ ? "no response" : "connect timeout");
}

void ClientConnection::expire_calls() {
  const Instant now = get_cached_time();
  Instant next_deadline = Instant::max();
  for (Call* const call : slots_) {
    if (call == nullptr) {
      continue;
    }
    if (const Instant deadline = call->start_time_ + call->timeout_; deadline > now) {
      next_deadline = std::min(next_deadline, deadline);
      continue;
    }
    remove_call(*call);
    fail_call(*call,
              make_error(ErrorCode::kTimeout, "RPC to {} timed out: method_id={} timeout_ms={}",
                         address_, call->method_id_, call->timeout_ / 1ms)
                  .error());
  }
  call_timer_.set_deadline(
      std::max(next_deadline, now + kMinExpiryIntervalPerSlot * std::ssize(slots_)));
}

void ClientConnection::check_idle() {
  if (std::exchange(was_used_since_idle_check_, false) ||
      free_slot_indexes_.size() < slots_.size()) {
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
  needs_replacement_ = !is_refused_;
  for (Call* const call : slots_) {
    if (call != nullptr) {
      remove_call(*call);
      fail_call(*call, *failure_);
    }
  }
  closed_.notify_all();
}

}  // namespace caldera::rpc
