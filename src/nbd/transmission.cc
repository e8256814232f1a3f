#include "nbd/transmission.h"

namespace caldera::nbd {
namespace {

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

// Returns the bytes that a request and its reply carry. A rejected write has a payload too.
uint32_t get_payload_size(const RequestHeader& header, ReplyError error) {
  const Command command = header.get_command();
  const bool has_payload =
      command == Command::kWrite || (command == Command::kRead && error == ReplyError::kNone);
  return has_payload ? header.length.value() : 0;
}

Task<Status> drain_output(Stream& stream, size_t queued_bytes_limit) {
  co_await stream.wait_writable(queued_bytes_limit);
  co_return Status();
}

bool has_waiters(Semaphore& semaphore) { return !semaphore.try_acquire(0); }

}  // namespace

Transmission::Transmission(Stream& stream, BlockDevice& device, Extensions extensions,
                           const ConnectionLimits& limits)
    : stream_(stream),
      device_(device),
      extensions_(extensions),
      limits_(limits),
      replies_(stream, extensions.has_structured_replies),
      connection_memory_(limits.max_in_flight_bytes) {}

Task<Status> Transmission::serve_requests() {
  device_.begin_transmission();
  TaskScope receiver;
  receiver.spawn([](Transmission& self) -> Task<> {
    self.end_connection(co_await self.receive_requests());
  }(*this));
  while (!outcome_) {
    co_await outcome_set_.wait();
  }
  co_return *outcome_;
}

// Each step tries the call that cannot wait first, because a coroutine call allocates a frame.
Task<Status> Transmission::receive_requests() {
  while (!outcome_) {
    while (requests_.size() >= limits_.max_in_flight_requests) {
      co_await requests_.wait_for_next();
    }
    Request request;
    for (MutableByteSpan missing = get_writable_bytes(request.header); !missing.empty();) {
      CO_ASSIGN_OR_RETURN(const size_t byte_count, stream_.read_available(missing));
      if (byte_count == 0) {
        co_await stream_.wait_readable();
      }
      missing = missing.subspan(byte_count);
    }
    CO_RETURN_IF_ERROR(check_framing(request.header));
    if (request.header.get_command() == Command::kDisconnect) {
      device_.record_disconnect();
      co_return co_await finish_requests();
    }
    request.error = validate_request(request.header, device_.get_info(), extensions_);

    const uint32_t size = get_payload_size(request.header, request.error);
    if (request.header.get_command() != Command::kFlush) {
      if (const Duration delay = device_.admit_request(size); delay > Duration::zero()) {
        co_await device_.wait_for_admission(size, delay);
      }
    }
    if (size > 0) {
      request.connection_permit = connection_memory_.try_acquire(size);
      if (!request.connection_permit) {
        request.connection_permit = co_await connection_memory_.acquire(size);
      }
      request.shared_permit = limits_.shared_memory.try_acquire(size);
      if (!request.shared_permit) {
        request.shared_permit = co_await limits_.shared_memory.acquire(size);
      }
    }
    if (size > 0 && request.header.get_command() == Command::kWrite) {
      request.payload = Buffer::allocate(size);
      const MutableByteSpan bytes = request.payload.get_bytes();
      CO_ASSIGN_OR_RETURN(const size_t byte_count, stream_.read_available(bytes));
      if (byte_count < size) {
        CO_RETURN_IF_ERROR(
            co_await wait_for_client(stream_.read_exactly(bytes.subspan(byte_count))));
      }
    }
    requests_.spawn(execute_request(std::move(request)));
  }
  co_return *outcome_;
}

Task<Status> Transmission::finish_requests() {
  co_await requests_.join();
  CO_RETURN_IF_ERROR(co_await wait_for_client(drain_output(stream_, 0)));
  co_await stream_.close_gracefully(limits_.stall_timeout);
  co_return Status();
}

Task<> Transmission::execute_request(Request request) {
  const RequestHeader& header = request.header;
  const Command command = header.get_command();
  if (request.error != ReplyError::kNone || command == Command::kFlush) {
    replies_.send_status(header, request.error);
  } else if (command == Command::kRead) {
    if (auto data = co_await device_.read(header.offset, header.length)) {
      replies_.send_data(header, *std::move(data));
    } else {
      report_failure(header, std::move(data).error());
    }
  } else if (command == Command::kBlockStatus) {
    if (Status status = co_await send_block_status(header); !status) {
      report_failure(header, std::move(status).error());
    }
  } else {
    Task<Status> modification = command == Command::kWrite
                                    ? device_.write(header.offset, std::move(request.payload))
                                    : device_.write_zeroes(header.offset, header.length);
    if (Status status = co_await modification) {
      replies_.send_status(header, ReplyError::kNone);
    } else {
      report_failure(header, std::move(status).error());
    }
  }

  // The request stays in flight, with its permits, for as long as the client is behind.
  if (stream_.get_queued_bytes() > limits_.max_unsent_bytes) {
    if (Status status = co_await wait_for_client(drain_output(stream_, limits_.max_unsent_bytes));
        !status) {
      end_connection(std::move(status));
    }
  }
}

Task<Status> Transmission::send_block_status(const RequestHeader& header) {
  std::vector<AllocationExtent> allocation;
  std::vector<DirtyExtent> dirty_bitmap;
  if (extensions_.has_allocation_context) {
    CO_ASSIGN_OR_RETURN(allocation, co_await device_.get_allocation(header.offset, header.length));
  }
  if (extensions_.has_dirty_bitmap_context) {
    CO_ASSIGN_OR_RETURN(dirty_bitmap,
                        co_await device_.get_dirty_extents(header.offset, header.length));
  }
  replies_.send_extents(header, allocation, dirty_bitmap);
  co_return Status();
}

void Transmission::report_failure(const RequestHeader& header, Error error) {
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kConflict) {
    end_connection(std::unexpected(std::move(error)));
  } else {
    replies_.send_status(header, to_reply_error(error.code));
  }
}

Task<Status> Transmission::wait_for_client(Task<Status> transfer) {
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(store_result(std::move(transfer), status));
  while (!status) {
    co_await scope.wait_for_next(get_time() + limits_.stall_timeout);
    if (!status && has_waiters(limits_.shared_memory)) {
      co_return make_error(ErrorCode::kTimeout,
                           "NBD client stalled while other requests waited: stall_timeout_ms={}",
                           limits_.stall_timeout / 1ms);
    }
  }
  co_return *std::move(status);
}

void Transmission::end_connection(Status outcome) {
  if (!outcome_) {
    outcome_ = std::move(outcome);
    outcome_set_.notify_all();
  }
}

}  // namespace caldera::nbd
