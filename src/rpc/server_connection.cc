#include "rpc/server_connection.h"

#include "base/counters.h"
#include "base/log.h"
#include "rpc/method_table.h"

namespace caldera::rpc {
namespace {

constexpr size_t kMaxExemptRequestSize = 4 * kKiB;

const Counter kRequestsRejected("rpc_requests_rejected");
const Counter kRequestsDenied("rpc_requests_denied");

Status check_caller_format(const FrameHeader& header, FormatVersion required_version) {
  if (is_bulk_lane(header.lane) || header.newest_format_version >= required_version) {
    return {};
  }
  return make_error(ErrorCode::kUnsupported,
                    "the caller's release does not support format version {}: install a newer "
                    "release",
                    required_version);
}

}  // namespace

void Responder::send_response(const OutgoingMessage& response) {
  CALDERA_ASSERT(is_pending());
  if (context_->connection != nullptr) {
    context_->connection->send_response(request_id_, response);
  }
  *this = {};
}

void Responder::send_error(const Error& error) {
  CALDERA_ASSERT(is_pending());
  if (context_->connection != nullptr) {
    context_->connection->send_error(request_id_, error);
  }
  *this = {};
}

ServerConnection::ServerConnection(ServerState& server, std::unique_ptr<Stream> stream,
                                   ConnectionScope::AuthenticationCallback mark_authenticated)
    : server_(server),
      stream_(std::move(stream)),
      mark_authenticated_(std::move(mark_authenticated)),
      reader_(*stream_),
      handshake_deadline_(get_time() + server.options.handshake_timeout),
      heartbeat_timer_([this] { send_frame({.kind = FrameKind::kHeartbeat}, {}); }),
      timeout_timer_([this] { handle_timeout(); }) {
  responder_context_->connection = this;
  responder_context_->request_bytes = server.request_bytes;
}

Task<> ServerConnection::serve() {
  TaskScope reader_scope;
  reader_scope.spawn(read_until_failure());
  while (!is_closed_) {
    co_await closed_.wait();
  }
}

void ServerConnection::send_response(uint64_t request_id, const OutgoingMessage& response) {
  if (const Status status = check_message_size(response); !status) {
    send_error(request_id, status.error());
  } else if (request_id != kNotificationId) {
    send_frame({.kind = FrameKind::kResponse, .request_id = request_id}, response);
  }
}

void ServerConnection::send_error(uint64_t request_id, const Error& error) {
  if (request_id != kNotificationId) {
    send_frame({.kind = FrameKind::kError, .request_id = request_id},
               {.body = serialize_error_body(error).get_bytes()});
  }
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
      handle_first_header();
    }
    const FrameHeader& header = reader_.get_header();
    if (header.kind != FrameKind::kRequest) {
      co_return make_error(ErrorCode::kCorrupt, "RPC frame has kind {}, expected a request",
                           std::to_underlying(header.kind));
    }

    Result<ServedMethod*> method = find_method(header.method_id);
    if (!method) {
      CO_RETURN_IF_ERROR(co_await reject_request(std::move(method).error()));
      continue;
    }
    const size_t size = header.get_content_size();
    Semaphore::Permit permit;
    if (size > kMaxExemptRequestSize) {
      permit = server_.request_bytes->try_acquire(size);
      if (!permit) {
        permit = co_await wait_for_admission(size);
      }
    }
    if ((size > kMaxExemptRequestSize && !permit) ||
        get_running_request_count() >= server_.options.max_requests_per_connection) {
      kRequestsRejected.add();
      CO_RETURN_IF_ERROR(co_await reject_request(make_overload_error()));
      continue;
    }

    if (header.payload_size > 0 && (*method)->allocate_payload) {
      reader_.set_payload_buffer(
          (*method)->allocate_payload(header.body_size, header.payload_size));
    }
    Result<bool> has_content;
    while ((has_content = reader_.read_content()) && !*has_content) {
      co_await wait_for_input();
    }
    CO_RETURN_IF_ERROR(std::move(has_content));
    acknowledge_input();
    (*method)->handler(reader_.get_message(),
                       Responder(*responder_context_, header.request_id, std::move(permit)));
    reader_.finish_frame();
  }
}

void ServerConnection::handle_first_header() {
  mark_authenticated_();
  responder_context_->caller_role = stream_->get_peer_identity().role;
  // One loop iteration with the requests of thousands of control clients would delay commits, and
  // outlast an election timeout.
  if (const Lane lane = reader_.get_header().lane; is_bulk_lane(lane) || lane == Lane::kControl) {
    stream_->enable_background_priority();
    timeout_timer_.set_background(true);  // Input that arrived during a pause is read first.
  }
}

Stream::ReadableAwaiter ServerConnection::wait_for_input() {
  acknowledge_input();
  const ServerOptions& options = server_.options;
  const Duration timeout = reader_.is_inside_frame() ? options.stall_timeout : options.idle_timeout;
  timeout_timer_.set_deadline(has_received_header_ ? get_cached_time() + timeout
                                                   : handshake_deadline_);
  return stream_->wait_readable();
}

Task<> ServerConnection::wait_for_output_space() {
  is_paused_ = true;
  timeout_timer_.clear_deadline();
  const size_t limit = server_.options.max_queued_response_bytes;
  // The wait proceeds in steps, so that only a client that stops reading times out.
  for (size_t queued_bytes = stream_->get_queued_bytes(); queued_bytes > limit;) {
    timeout_timer_.set_deadline(get_time() + server_.options.stall_timeout);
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
  timeout_timer_.clear_deadline();
  schedule_heartbeat();
  std::optional<Semaphore::Permit> permit = co_await run_until_deadline(
      server_.request_bytes->acquire(byte_count), get_time() + server_.options.admission_timeout);
  is_paused_ = false;
  co_return permit ? *std::move(permit) : Semaphore::Permit();
}

Error ServerConnection::make_overload_error() const {
  const FrameHeader& header = reader_.get_header();
  return make_error(ErrorCode::kOverloaded,
                    "RPC server is overloaded: method_id={} request_size={} "
                    "running_request_count={}",
                    header.method_id, header.get_content_size(), get_running_request_count())
      .error();
}

Task<Status> ServerConnection::reject_request(Error error) {
  Result<bool> is_skipped;
  while ((is_skipped = reader_.skip_frame()) && !*is_skipped) {
    co_await wait_for_input();
  }
  CO_RETURN_IF_ERROR(std::move(is_skipped));
  send_error(reader_.get_header().request_id, error);
  co_return Status();
}

Result<ServedMethod*> ServerConnection::find_method(uint16_t method_id) {
  if (method_id >= server_.methods.size() || server_.methods[method_id] == nullptr) {
    return make_error(ErrorCode::kUnsupported, "RPC server has no method_id {}", method_id);
  }
  ServedMethod* const method = server_.methods[method_id].get();
  const Role role = responder_context_->caller_role;
  if ((method->caller_roles & to_role_set(role)) != 0) {
    // A command of an earlier release lacks the safety checks that the cluster's format needs.
    // Releases before 0.3.0 are not supported as peers at all.
    const bool is_command = server_.options.get_format_version &&
                            method->caller_roles == kPrivilegedRoles && role != Role::kMetadata;
    const FormatVersion cluster_version = is_command ? server_.options.get_format_version() : 0;
    RETURN_IF_ERROR(
        check_caller_format(reader_.get_header(), std::max(cluster_version, kFormatVersion3)));
    return method;
  }
  kRequestsDenied.add();
  if (!std::exchange(has_logged_denial_, true)) {
    log_warning("rpc_request_denied", {{"peer", stream_->get_peer_name()},
                                       {"role", format_role(role)},
                                       {"method_id", method_id}});
  }
  return std::unexpected(make_denial_error(method_id, role));
}

void ServerConnection::acknowledge_input() {
  if (reader_.take_progress()) {
    schedule_heartbeat();
  }
}

// The deadline is rounded down, so that the timers of all connections share their wakeups.
void ServerConnection::schedule_heartbeat() {
  if (!heartbeat_timer_.is_set()) {
    const Instant deadline = get_cached_time() + kHeartbeatDelay;
    heartbeat_timer_.set_deadline(deadline - deadline.time_since_epoch() % (kHeartbeatDelay / 4));
  }
}

void ServerConnection::send_frame(const FrameHeader& header, const OutgoingMessage& message) {
  if (is_closed_) {
    return;
  }
  write_frame(*stream_, header, message);
  has_sent_since_timeout_ = true;
  heartbeat_timer_.clear_deadline();
  if (is_paused_) {
    schedule_heartbeat();
  }
}

void ServerConnection::handle_timeout() {
  const bool is_between_frames = has_received_header_ && !is_paused_ && !reader_.is_inside_frame();
  if (is_between_frames &&
      (std::exchange(has_sent_since_timeout_, false) || get_running_request_count() > 0)) {
    timeout_timer_.set_deadline(get_time() + server_.options.idle_timeout);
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
