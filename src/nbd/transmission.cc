#include "nbd/transmission.h"

#include "base/scope_exit.h"
#include "nbd/block_status.h"
#include "runtime/background_yield.h"
#include "runtime/backoff.h"

namespace caldera::nbd {
namespace {

// A connection starts no further read while it holds this many bytes for earlier ones.
constexpr uint64_t kReadWindowSize = 8 * kMiB;
constexpr size_t kMaxReadOperationCount = 1024;
constexpr Backoff kAcknowledgementBackoff{1ms, 20ms};
// The parser stops while this many bytes wait for the ownership lock.
constexpr uint64_t kMaxWaitingModificationBytes = kMiB;

ReplyError to_reply_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kFenced:
    case ErrorCode::kPermissionDenied:
      return ReplyError::kPermission;
    case ErrorCode::kNoSpace:
      return ReplyError::kNoSpace;
    default:
      return ReplyError::kIo;
  }
}

ReplyError to_extension_error(ErrorCode code) {
  return code == ErrorCode::kUnsupported ? ReplyError::kInvalid : to_reply_error(code);
}

bool requires_reconnection(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kConflict;
}

// Rejects the headers after which the stream cannot be parsed any further.
Status check_framing(const RequestHeader& header) {
  if (header.magic != kRequestMagic) {
    return make_error(ErrorCode::kInvalidArgument, "NBD request has a wrong magic number");
  }
  if (header.get_command() == Command::kWrite && header.length > kMaxPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument, "NBD write has length {}, above {}",
                      header.length.value(), kMaxPayloadSize);
  }
  return {};
}

bool is_instance_request(Command command) {
  return command == Command::kIdentifyInstance || command == Command::kRegisterInstance ||
         command == Command::kReleaseOwnership || command == Command::kUnregisterInstance;
}

Task<Status> execute_instance_request(BlockDevice& device, const RequestHeader& header) {
  switch (header.get_command()) {
    case Command::kIdentifyInstance:
      return device.identify_instance(header.offset);
    case Command::kRegisterInstance:
      return device.register_instance();
    default:
      return device.release_ownership(header.offset,
                                      header.get_command() == Command::kUnregisterInstance);
  }
}

Result<uint64_t> execute_identifier_request(BlockDevice& device, const RequestHeader& header) {
  switch (header.get_command()) {
    case Command::kFencePredecessor:
      return device.fence_predecessor(header.offset);
    case Command::kRegisterSender:
      return device.register_sender(header.offset);
    case Command::kRefreshSize:
      return device.refresh_size();
    default:
      return device.exchange_base_version(header.offset);
  }
}

}  // namespace

Transmission::Transmission(Stream& stream, BlockDevice& device, Extensions extensions,
                           ConnectionLimits limits)
    : stream_(stream),
      device_(device),
      info_(device.get_info()),
      requests_(std::make_unique<RequestTable>(
          limits.memory, info_.disk,
          [this](Request& request, uint64_t offset, const Error* error) {
            handle_result(request, offset, error);
          })),
      extensions_(extensions),
      limits_(std::move(limits)),
      replies_(stream, extensions.has_structured_replies, limits_.memory->reads, [this] {
        restart_stall_timer();
        resume_waiting_requests();
      }) {}

Transmission::~Transmission() { RequestTable::detach(std::move(requests_)); }

Task<Status> Transmission::serve_requests() {
  TaskScope receiver;
  receiver.spawn([](Transmission& self) -> Task<> {
    self.end_connection(co_await self.receive_requests());
  }(*this));
  while (!outcome_) {
    co_await outcome_set_.wait();
  }
  report_close();
  co_return *outcome_;
}

Task<Status> Transmission::receive_requests() {
  while (!outcome_) {
    is_parsing_request_ = false;
    if (!may_receive_request()) {
      start_hangup_checks();
      co_await state_changed_.wait();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const ByteSpan input, stream_.peek_input(sizeof(RequestHeader)));
    if (input.size() < sizeof(RequestHeader)) {
      co_await stream_.wait_readable();
      continue;
    }
    const auto header = load_record<RequestHeader>(input);
    stream_.consume_input(sizeof(header));
    is_parsing_request_ = true;
    CO_RETURN_IF_ERROR(check_framing(header));
    const Command command = header.get_command();
    if (command == Command::kDisconnect) {
      is_disconnecting_ = true;
      co_return co_await finish_requests();
    }
    if (is_instance_request(command) && header.length == 0) {
      CO_RETURN_IF_ERROR(co_await answer_instance_request(header));
      continue;
    }
    if (command == Command::kAcquireOwnership && header.length == 0) {
      const bool was_fenced = header.offset != 0;
      info_.is_read_only || (was_fenced && !info_.has_durable_fences)
          ? send_status(header, ReplyError::kPermission)
          : enqueue_for_ownership(requests_->add_request(header, ReplyError::kNone), {});
      continue;
    }
    if (is_identifier_request(command) && header.length == sizeof(BigUint64) &&
        !extensions_.has_structured_replies) {
      CO_RETURN_IF_ERROR(co_await answer_identifier_request(header));
      continue;
    }

    const ReplyError error = validate_request(header, info_, extensions_);
    const bool is_valid = error == ReplyError::kNone;
    const bool has_payload = command == Command::kWrite || (command == Command::kRead && is_valid);
    const uint32_t payload_size = has_payload ? header.length.value() : 0;
    if (command != Command::kFlush) {
      const bool is_continuation = extensions_.has_rate_limit_hints && is_valid && has_payload &&
                                   continuations_.record_request(header);
      if (const Duration delay = device_.admit_request(payload_size, is_continuation);
          delay > Duration::zero()) {
        start_hangup_checks();
        is_throttled_ = true;
        co_await device_.wait_for_admission(payload_size, is_continuation, delay);
        is_throttled_ = false;
      }
    }
    if (command == Command::kFlush || (!is_valid && payload_size == 0)) {
      send_status(header, is_valid ? get_flush_result() : error);
      continue;
    }
    Request& request = requests_->add_request(header, error);
    if (!is_modification(command)) {
      waiting_reads_.push_back(request);
      start_reads();
      continue;
    }
    for (uint32_t remaining_length = header.length; remaining_length > 0;) {
      if (!requests_->admits_modification()) {
        start_hangup_checks();
        co_await requests_->wait_for_write_memory();
      }
      const uint32_t length = request.get_slice_length();
      remaining_length -= length;
      Buffer data;
      if (has_payload) {
        data = device_.allocate_payload(length);
        CO_ASSIGN_OR_RETURN(const size_t byte_count, stream_.read_available(data.get_bytes()));
        if (byte_count < length) {
          CO_RETURN_IF_ERROR(
              co_await receive_payload(data.get_bytes().subspan(byte_count), length));
        }
      }
      if (!is_valid || (waiting_modifications_.empty() && !device_.must_acquire_ownership())) {
        start_modification(request, std::move(data));
        continue;
      }
      enqueue_for_ownership(request, std::move(data));
      if (remaining_length > 0 || waiting_modification_bytes_ >= kMaxWaitingModificationBytes) {
        start_hangup_checks();
        co_await acquisition_.join();
      }
    }
  }
  co_return *outcome_;
}

bool Transmission::may_receive_request() const {
  return !is_checking_liveness_ &&
         requests_->get_request_count() + replies_.get_backlog_reply_count() <
             limits_.max_in_flight_requests;
}

Task<Status> Transmission::receive_payload(MutableByteSpan missing_bytes, size_t allocated_size) {
  limits_.memory->writes.add_usage(allocated_size);
  is_receiving_payload_ = true;
  const ScopeExit release_memory([&] {
    limits_.memory->writes.remove_usage(allocated_size);
    is_receiving_payload_ = false;
  });
  restart_stall_timer();
  while (!missing_bytes.empty()) {
    if (missing_bytes.size() >= kMinBulkSize) {
      co_await yield_to_foreground();
    }
    CO_ASSIGN_OR_RETURN(const size_t byte_count, stream_.read_available(missing_bytes));
    missing_bytes = missing_bytes.subspan(byte_count);
    if (byte_count > 0) {
      restart_stall_timer();
    } else {
      co_await stream_.wait_readable();
    }
  }
  co_return Status();
}

Task<Status> Transmission::answer_instance_request(RequestHeader header) {
  start_hangup_checks();
  const Status status = co_await execute_instance_request(device_, header);
  if (!status) {
    co_return send_extension_error(header, status.error());
  }
  send_status(header, ReplyError::kNone);
  co_return Status();
}

Task<Status> Transmission::answer_identifier_request(RequestHeader header) {
  co_await wait_for_streamed_read();
  const Result<uint64_t> id = execute_identifier_request(device_, header);
  if (!id) {
    co_return send_extension_error(header, id.error());
  }
  replies_.send_connection_id(header.cookie, *id);
  co_return Status();
}

Status Transmission::send_extension_error(const RequestHeader& header, const Error& error) {
  if (requires_reconnection(error.code)) {
    return std::unexpected(error);
  }
  send_status(header, to_extension_error(error.code));
  return {};
}

ReplyError Transmission::get_flush_result() const {
  return extensions_.has_liveness_reports && device_.is_isolated() ? ReplyError::kRetry
                                                                   : ReplyError::kNone;
}

Task<> Transmission::wait_for_streamed_read() {
  while (streamed_read_ != nullptr) {
    start_hangup_checks();
    co_await state_changed_.wait();
  }
}

void Transmission::send_status(const RequestHeader& header, ReplyError error) {
  if (streamed_read_ == nullptr) {
    replies_.send_status(header.get_command(), header.cookie, error);
  } else {
    finished_requests_.push_back(requests_->add_request(header, error));
  }
}

void Transmission::start_modification(Request& request, Buffer data) {
  if (outcome_) {
    return;
  }
  if (request.error == ReplyError::kNone) {
    dispatch_operation(request, requests_->start_operation(request), std::move(data));
  } else {
    request.started_length += request.get_slice_length();
    send_reply_if_finished(request);
  }
}

void Transmission::enqueue_for_ownership(Request& request, Buffer data) {
  waiting_modification_bytes_ += std::max<uint64_t>(data.size(), kPreferredBlockSize);
  waiting_modifications_.push_back({&request, std::move(data)});
  if (acquisition_.empty()) {
    acquisition_.spawn(acquire_ownership());
  }
}

Task<> Transmission::acquire_ownership() {
  // The parser first reads what has arrived. A close without DISC after it drops the modifications.
  co_await yield_to_ready_tasks();
  if (!is_parsing_request_ && may_receive_request() && stream_.is_closed_by_peer()) {
    end_connection(make_error(ErrorCode::kUnavailable, "the peer closed the connection"));
  }
  while (!outcome_ && !waiting_modifications_.empty()) {
    // A later one may have been issued after another client began to wait, and must fence it.
    const auto covered_count = std::ssize(waiting_modifications_);
    const bool has_data = std::ranges::any_of(waiting_modifications_, [](const auto& entry) {
      return is_modification(entry.request->command);
    });
    const Status status = co_await device_.acquire_ownership(
        has_data, std::bind_front(&Transmission::check_client_liveness, this));
    if (!status && requires_reconnection(status.error().code)) {
      end_connection(status);
    }
    const auto first = waiting_modifications_.begin();
    const auto last = status && device_.must_acquire_ownership() ? first + covered_count
                                                                 : waiting_modifications_.end();
    for (auto& [request, data] : std::ranges::subrange(first, last)) {
      waiting_modification_bytes_ -= std::max<uint64_t>(data.size(), kPreferredBlockSize);
      if (is_modification(request->command)) {
        start_modification(*request, std::move(data));
      } else {
        request->error = status ? ReplyError::kNone : to_extension_error(status.error().code);
        send_reply_if_finished(*request);
      }
    }
    waiting_modifications_.erase(first, last);
  }
}

// NBD has no request from a server. But a host acknowledges no byte for a closed socket.
Task<Status> Transmission::check_client_liveness() {
  is_checking_liveness_ = true;  // Replies to further reads would keep the output unacknowledged.
  start_hangup_checks();
  co_await wait_for_streamed_read();
  if (!replies_.send_reply_prefix()) {
    co_return make_error(ErrorCode::kUnavailable, "the first byte of the reply is already sent");
  }
  for (size_t poll_count = 1; stream_.get_queued_bytes() > 0 || !stream_.is_output_acknowledged();
       ++poll_count) {
    if (stream_.is_closed_by_peer()) {
      co_return make_error(ErrorCode::kUnavailable, "the peer closed the connection");
    }
    co_await sleep_for(kAcknowledgementBackoff.get_delay(poll_count));
  }
  is_checking_liveness_ = false;
  state_changed_.notify_all();
  co_return Status();
}

void Transmission::report_close() {
  if (std::exchange(is_close_reported_, true)) {
    return;
  }
  if (is_disconnecting_) {
    device_.record_disconnect();
  } else if (stream_.is_closed_by_peer()) {
    device_.record_hangup(has_peer_ended_output_ ||
                          stream_.get_peer_state() == Stream::PeerState::kOutputEnded);
  }
}

Task<Status> Transmission::finish_requests() {
  start_hangup_checks();
  while (requests_->get_request_count() > 0) {
    co_await state_changed_.wait();
  }
  hangup_checker_.cancel_all();
  report_close();
  // A client that awaits the close then finds the lock free.
  TaskScope release;
  release.spawn(device_.wait_for_release());
  if (!release.empty()) {
    co_await release.wait_for_next(get_time() + kCloseTimeout);
  }
  co_await stream_.wait_writable(0);
  co_await stream_.close_gracefully(kCloseTimeout);
  co_return Status();
}

void Transmission::start_reads() {
  while (!waiting_reads_.empty() && !outcome_) {
    Request& request = waiting_reads_.front();
    if (request.error != ReplyError::kNone) {
      request.started_length = request.length;
      request.unlink();
      send_reply_if_finished(request);
    } else if (admits_read(request)) {
      Operation operation = requests_->start_operation(request);
      if (request.is_started()) {
        request.unlink();
      }
      dispatch_operation(request, std::move(operation));
    } else if (request.read_bytes > 0 && request.operation_count == 0 &&
               replies_.get_backlog_size() == 0 &&
               (&request == streamed_read_ || request.read_bytes == requests_->get_read_bytes())) {
      send_partial_reply(request);  // Nothing else would release memory of this connection.
    } else {
      return;
    }
  }
}

bool Transmission::admits_read(const Request& request) const {
  // The requests that wait for a streamed read cannot release their memory before it.
  const uint64_t held_bytes =
      replies_.get_backlog_size() +
      (&request == streamed_read_ ? request.read_bytes : requests_->get_read_bytes());
  const uint64_t window_bytes = request.started_length == 0
                                    ? held_bytes
                                    : uint64_t{request.operation_count} * kMaxOperationSize;
  return window_bytes < kReadWindowSize &&
         requests_->get_read_operation_count() < kMaxReadOperationCount &&
         limits_.memory->reads.admits_holder(held_bytes);
}

Task<> Transmission::answer_block_status(Request& request, Operation operation) {
  if (auto reply = co_await build_block_status_reply(device_, extensions_, request)) {
    request.slices.front().push_back(*std::move(reply));
    operation.complete();
  } else {
    operation.fail(reply.error());
  }
}

void Transmission::dispatch_operation(Request& request, Operation operation, Buffer data) {
  if (request.command == Command::kBlockStatus) {
    block_status_tasks_.spawn(answer_block_status(request, std::move(operation)));
  } else {
    limits_.scheduler->submit_operation(bulk_queue_, std::move(operation), std::move(data),
                                        request.is_bulk);
  }
}

void Transmission::handle_result(Request& request, uint64_t offset, const Error* error) {
  if (request.is_bulk) {
    limits_.scheduler->record_bulk_end(bulk_queue_, offset);
  }
  if (request.command == Command::kWrite && request.length < kMinBulkSize) {
    limits_.scheduler->record_small_write(request.start_time);
  }
  const ReplyError result = error == nullptr ? ReplyError::kNone : to_reply_error(error->code);
  request.may_be_applied |= result != ReplyError::kPermission;
  if (error != nullptr) {
    if (requires_reconnection(error->code) ||
        (&request == streamed_read_ && !permits_chunks(request))) {
      end_connection(std::unexpected(*error));
    }
    request.is_fenced |= error->code == ErrorCode::kFenced;
    if (request.error == ReplyError::kNone) {
      request.error = result;
    }
  }
  // EPERM promises that nothing was modified. A displaced client must not be made to reconnect.
  if (request.error == ReplyError::kPermission && request.may_be_applied &&
      is_modification(request.command)) {
    request.error = ReplyError::kIo;
    if (request.is_fenced) {
      end_connection(
          make_error(ErrorCode::kUnavailable, "fenced after a part of the write was applied"));
    }
  }
  send_reply_if_finished(request);
}

void Transmission::send_reply_if_finished(Request& request) {
  resume_waiting_requests();
  if (!request.is_finished() || outcome_) {
    return;
  }
  if (streamed_read_ != nullptr && streamed_read_ != &request) {
    finished_requests_.push_back(request);
    return;
  }
  send_reply(request);
  streamed_read_ = nullptr;
  while (!finished_requests_.empty()) {
    send_reply(finished_requests_.front());
  }
}

void Transmission::send_reply(Request& request) {
  if (request.error != ReplyError::kNone || request.slices.empty()) {
    replies_.send_status(request.command, request.cookie, request.error);
  } else {
    if (request.command == Command::kRead && &request != streamed_read_) {
      replies_.send_read_header(request, 0, request.length);
    } else if (&request == streamed_read_ && permits_chunks(request)) {
      replies_.send_read_header(request, streamed_length_, request.length);
    }
    replies_.send_slices(request);
  }
  requests_->record_reply(request);
  requests_->remove_request(request);
}

bool Transmission::permits_chunks(const Request& request) const {
  return extensions_.has_structured_replies && (request.flags & kCommandDontFragment) == 0;
}

// Without chunks, the header reports a success, so a later failure can only close the connection.
void Transmission::send_partial_reply(Request& request) {
  if (streamed_read_ == nullptr) {
    streamed_read_ = &request;
    streamed_length_ = 0;
  }
  CALDERA_ASSERT(streamed_read_ == &request);
  if (permits_chunks(request)) {
    replies_.send_read_header(request, streamed_length_, request.started_length);
  } else if (streamed_length_ == 0) {
    replies_.send_read_header(request, 0, request.length);
  }
  streamed_length_ = request.started_length;
  replies_.send_slices(request);
  requests_->release_read_memory(request);
}

void Transmission::start_hangup_checks() {
  if (hangup_checker_.empty()) {
    hangup_checker_.spawn(check_for_hangup());
  }
}

// A client that has only ended its output still gets its replies.
Task<> Transmission::check_for_hangup() {
  while (true) {
    co_await sleep_for(kHangupCheckInterval);
    if (outcome_ ||
        (requests_->get_request_count() == 0 && (!is_parsing_request_ || is_disconnecting_))) {
      co_return;
    }
    const bool must_probe = is_parsing_request_ && !is_disconnecting_ && !is_receiving_payload_ &&
                            streamed_read_ == nullptr && device_.begin_probe();
    const Stream::PeerState state = stream_.get_peer_state();
    has_peer_ended_output_ |= state == Stream::PeerState::kOutputEnded;
    if (state == Stream::PeerState::kClosed) {
      end_connection(make_error(ErrorCode::kUnavailable, "the peer closed the connection"));
    } else if (must_probe ||
               (state == Stream::PeerState::kOutputEnded && streamed_read_ == nullptr)) {
      replies_.send_reply_prefix();
    } else if (extensions_.has_liveness_reports && !is_checking_liveness_ && !is_disconnecting_ &&
               streamed_read_ == nullptr && replies_.get_backlog_size() == 0) {
      const bool reports_throttling = is_throttled_ && extensions_.has_rate_limit_hints;
      replies_.send_status(Command::kFlush,
                           reports_throttling ? kThrottledHeartbeatCookie : kHeartbeatCookie,
                           get_flush_result());
    }
  }
}

void Transmission::restart_stall_timer() {
  stall_timer_.set_deadline(get_cached_time() + limits_.stall_timeout);
}

void Transmission::handle_stall_timeout() {
  const bool has_backlog = replies_.get_backlog_size() > 0;
  if ((has_backlog && limits_.memory->reads.is_under_pressure()) ||
      (is_receiving_payload_ && limits_.memory->writes.is_under_pressure())) {
    end_connection(make_error(ErrorCode::kTimeout,
                              "NBD client transferred no byte for {} ms while memory was scarce",
                              limits_.stall_timeout / 1ms));
  } else if (has_backlog || is_receiving_payload_) {
    restart_stall_timer();
  }
}

void Transmission::resume_waiting_requests() {
  state_changed_.notify_all();
  if (!waiting_reads_.empty()) {
    read_starter_.schedule_last();
  }
}

void Transmission::end_connection(Status outcome) {
  if (!outcome_) {
    outcome_ = std::move(outcome);
    outcome_set_.notify_all();
    state_changed_.notify_all();
  }
}

}  // namespace caldera::nbd
