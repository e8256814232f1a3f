#include "rpc/server_connection.h"

#include "base/counters.h"
#include "base/log.h"
#include "rpc/method_table.h"

namespace caldera::rpc {
namespace {

constexpr size_t kMaxExemptRequestSize = 4 * kKiB;

const Counter kRequestsRejected("rpc_requests_rejected");
const Counter kRequestsDenied("rpc_requests_denied");

}  // namespace

ServerConnection::ServerConnection(ServerState& server, std::unique_ptr<Stream> stream)
    : server_(server),
      stream_(std::move(stream)),
      reader_(*stream_),
      handshake_deadline_(get_time() + server.options.handshake_timeout),
      heartbeat_timer_([this] { send_frame(encode_heartbeat_frame()); }),
      timeout_timer_([this] { handle_timeout(); }) {}

Task<> ServerConnection::serve() {
  TaskScope reader_scope;
  reader_scope.spawn(read_until_failure());
  while (!is_closed_) {
    co_await closed_.wait();
  }
  reader_scope.cancel_all();
  heartbeat_timer_.cancel();
  timeout_timer_.cancel();
  stream_.reset();
  co_await handlers_.join();
}

void ServerConnection::send_reply(uint64_t request_id, OutgoingFrame frame) {
  if (request_id != kNotificationId) {
    send_frame(std::move(frame));
  }
}

void ServerConnection::send_error(uint64_t request_id, const Error& error) {
  send_reply(request_id, encode_error_frame(request_id, error));
}

Task<> ServerConnection::read_until_failure() { close_stream((co_await read_requests()).error()); }

Task<Status> ServerConnection::read_requests() {
  while (true) {
    if (stream_->get_queued_bytes() > server_.options.max_queued_response_bytes) {
      co_await wait_for_output_space();
    }
    Result<bool> has_header;
    while ((has_header = reader_.read_header()) && !*has_header) {
      co_await wait_for_input();
    }
    CO_RETURN_IF_ERROR(std::move(has_header));
    if (!std::exchange(has_received_header_, true)) {
      peer_role_ = stream_->get_peer_identity().role;
    }
    const FrameHeader& header = reader_.get_header();
    if (header.kind != FrameKind::kRequest) {
      co_return make_error(ErrorCode::kCorrupt, "RPC frame has kind {}, expected a request",
                           std::to_underlying(header.kind));
    }

    const size_t size = header.get_content_size();
    Semaphore::Permit permit;
    if (size > kMaxExemptRequestSize) {
      permit = server_.request_bytes.try_acquire(size);
      if (!permit) {
        permit = co_await wait_for_admission(size);
      }
    }
    if ((size > kMaxExemptRequestSize && !permit) ||
        handlers_.size() >= server_.options.max_requests_per_connection) {
      CO_RETURN_IF_ERROR(co_await reject_request());
      continue;
    }

    Result<std::optional<IncomingFrame>> frame;
    while ((frame = reader_.read_frame()) && !*frame) {
      co_await wait_for_input();
    }
    CO_ASSIGN_OR_RETURN(std::optional<IncomingFrame> request, std::move(frame));
    dispatch_request(*std::move(request), std::move(permit));
  }
}

Task<> ServerConnection::wait_for_input() {
  acknowledge_input();
  const ServerOptions& options = server_.options;
  const Duration timeout = reader_.is_inside_frame() ? options.stall_timeout : options.idle_timeout;
  set_deadline(has_received_header_ ? get_time() + timeout : handshake_deadline_);
  return stream_->wait_readable();
}

Task<> ServerConnection::wait_for_output_space() {
  is_paused_ = true;
  timeout_timer_.cancel();
  const size_t limit = server_.options.max_queued_response_bytes;
  // The wait proceeds in steps, so that only a client that stops reading times out.
  for (size_t queued_bytes = stream_->get_queued_bytes(); queued_bytes > limit;) {
    set_deadline(get_time() + server_.options.stall_timeout);
    const size_t target = queued_bytes - std::min(queued_bytes - limit, 1 * kMiB);
    co_await stream_->wait_writable(target);
    const size_t previous_bytes = std::exchange(queued_bytes, stream_->get_queued_bytes());
    if (queued_bytes == previous_bytes) {
      break;  // The stream has failed, which the next read reports.
    }
  }
  is_paused_ = false;
}

Task<Semaphore::Permit> ServerConnection::wait_for_admission(size_t byte_count) {
  is_paused_ = true;
  timeout_timer_.cancel();
  schedule_heartbeat();
  std::optional<Semaphore::Permit> permit = co_await run_until_deadline(
      server_.request_bytes.acquire(byte_count), get_time() + server_.options.admission_timeout);
  is_paused_ = false;
  co_return permit ? *std::move(permit) : Semaphore::Permit();
}

Task<Status> ServerConnection::reject_request() {
  const FrameHeader header = reader_.get_header();
  Result<bool> is_skipped;
  while ((is_skipped = reader_.skip_frame()) && !*is_skipped) {
    co_await wait_for_input();
  }
  CO_RETURN_IF_ERROR(std::move(is_skipped));
  kRequestsRejected.add();
  send_error(header.request_id,
             make_error(ErrorCode::kOverloaded,
                        "RPC server is overloaded: method_id={} request_size={} "
                        "running_request_count={}",
                        header.method_id, header.get_content_size(), handlers_.size())
                 .error());
  co_return Status();
}

void ServerConnection::dispatch_request(IncomingFrame frame, Semaphore::Permit permit) {
  const FrameHeader& header = frame.header;
  acknowledge_input();
  const auto method = server_.methods.find(header.method_id);
  if (method == server_.methods.end()) {
    send_error(header.request_id, make_error(ErrorCode::kUnsupported,
                                             "RPC server has no method_id {}", header.method_id)
                                      .error());
    return;
  }
  if ((method->second.caller_roles & to_role_set(peer_role_)) == 0) {
    kRequestsDenied.add();
    if (!std::exchange(has_logged_denial_, true)) {
      log_warning("rpc_request_denied", {{"peer", stream_->get_peer_name()},
                                         {"role", format_role(peer_role_)},
                                         {"method_id", header.method_id}});
    }
    send_error(header.request_id, make_denial_error(header.method_id, peer_role_));
    return;
  }
  handlers_.spawn(run_handler(method->second.handler, std::move(frame), std::move(permit)));
}

Task<> ServerConnection::run_handler(UntypedHandler& handler, IncomingFrame frame,
                                     [[maybe_unused]] Semaphore::Permit permit) {
  IncomingCall call(*this, peer_role_, frame.header.request_id, std::move(frame.body),
                    std::move(frame.payload));
  co_await handler(call);
}

void ServerConnection::acknowledge_input() {
  if (reader_.take_progress()) {
    schedule_heartbeat();
  }
}

void ServerConnection::schedule_heartbeat() {
  if (!heartbeat_timer_.is_pending()) {
    heartbeat_timer_.schedule_at(get_time() + kHeartbeatDelay);
  }
}

void ServerConnection::send_frame(OutgoingFrame frame) {
  if (is_closed_) {
    return;
  }
  write_frame(*stream_, std::move(frame));
  has_sent_since_timeout_ = true;
  heartbeat_timer_.cancel();
  if (is_paused_) {
    schedule_heartbeat();
  }
}

void ServerConnection::set_deadline(Instant deadline) {
  timeout_timer_.cancel();  // It is already in the run queue if it expired while the loop stalled.
  timeout_timer_.schedule_at(deadline);
}

void ServerConnection::handle_timeout() {
  const bool is_between_frames = has_received_header_ && !is_paused_ && !reader_.is_inside_frame();
  if (is_between_frames && (std::exchange(has_sent_since_timeout_, false) || !handlers_.empty())) {
    set_deadline(get_time() + server_.options.idle_timeout);
    return;
  }
  close_stream({ErrorCode::kTimeout, is_between_frames ? "idle timeout" : "transfer timeout"});
}

void ServerConnection::close_stream(const Error& reason) {
  log_debug("rpc_connection_closed", {{"peer", stream_->get_peer_name()}, {"reason", reason}});
  is_closed_ = true;
  closed_.notify_all();
}

}  // namespace caldera::rpc
