#include "runtime/stream.h"

#include <cstring>

#include "base/units.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

// Smaller reads go through the input buffer, so that they share a system call.
constexpr size_t kMinUnbufferedReadSize = 16 * kKiB;

// Input that starts within this many bytes of its buffer, such as after a header, is not moved.
constexpr size_t kMaxInputOffset = 16 * kKiB;

Task<Status> end_output_and_discard_input(Stream& stream) {
  co_await stream.end_output();
  while (true) {
    CO_ASSIGN_OR_RETURN(const ByteSpan input, stream.peek_input());
    stream.consume_input(input.size());
    if (input.empty()) {
      co_await stream.wait_readable();
    }
  }
}

}  // namespace

Result<ByteSpan> Stream::fill_input(size_t min_size) {
  CALDERA_ASSERT(min_size <= kMaxPeekSize);
  size_t offset = 0;
  if (input_.empty()) {
    input_buffer_ = Buffer::allocate_pooled();
  } else {
    offset = input_.data() - input_buffer_.data();
    if (offset > std::min(kMaxInputOffset, kMaxPeekSize - min_size)) {
      std::memmove(input_buffer_.data(), input_.data(), input_.size());
      offset = 0;
    }
  }
  const MutableByteSpan space = input_buffer_.get_bytes().subspan(offset);
  size_t size = input_.size();
  Result<size_t> byte_count;
  do {
    byte_count = receive_bytes(space.subspan(size));
    size += byte_count.value_or(0);
  } while (size < min_size && byte_count.value_or(0) > 0);
  input_ = space.first(size);
  consume_input(0);  // Releases an empty buffer.
  RETURN_IF_ERROR(std::move(byte_count));
  return input_;
}

Result<size_t> Stream::read_available(MutableByteSpan destination) {
  if (input_.empty() && destination.size() >= kMinUnbufferedReadSize) {
    return receive_bytes(destination);
  }
  ASSIGN_OR_RETURN(const ByteSpan input, peek_input());
  const size_t byte_count = std::min(input.size(), destination.size());
  copy_bytes(input.first(byte_count), destination);
  consume_input(byte_count);
  return byte_count;
}

void Stream::schedule_flush(Instant deadline) {
  flush_deadline_ = deadline;
  if (deadline == kEndOfIteration) {
    Scheduler::get_current().schedule_output(flusher_);
  } else {
    flusher_.schedule_at(deadline);
  }
}

void Stream::flush() {
  flush_deadline_ = Instant::max();
  flusher_.cancel();
  if (output_.get_size() > 0) {
    send_output();
  }
}

Task<Result<DetachedStream>> Stream::detach() {
  CO_ASSIGN_OR_RETURN(DetachedStream attach, co_await detach_connection());
  // The input travels as a string, because a Buffer must stay on its thread.
  co_return [attach = std::move(attach),
             input = std::string(to_string_view(input_))](Network& network) mutable {
    std::unique_ptr<Stream> stream = attach(network);
    if (!input.empty()) {
      stream->input_buffer_ = Buffer::allocate_pooled();
      stream->input_ = stream->input_buffer_.get_bytes().first(input.size());
      copy_bytes(to_bytes(input), stream->input_);
    }
    return stream;
  };
}

Task<Status> Stream::read_exactly(MutableByteSpan destination) {
  while (!destination.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t byte_count, read_available(destination));
    if (byte_count == 0) {
      co_await wait_readable();
    }
    destination = destination.subspan(byte_count);
  }
  co_return Status();
}

Task<> Stream::close_gracefully(Duration timeout) {
  co_await run_until_deadline(end_output_and_discard_input(*this), get_time() + timeout);
}

}  // namespace caldera
