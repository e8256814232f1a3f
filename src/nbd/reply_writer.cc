#include "nbd/reply_writer.h"

#include <algorithm>

namespace caldera::nbd {
namespace {

constexpr uint64_t kMinBacklogSize = 64 * kKiB;

ChunkHeader make_chunk_header(uint64_t cookie, ChunkType type, size_t length) {
  return {.type = std::to_underlying(type), .cookie = cookie, .length = length};
}

}  // namespace

ReplyWriter::ReplyWriter(Stream& stream, bool uses_structured_replies, MemoryPool& memory,
                         std::function<void()> handle_progress)
    : stream_(stream),
      uses_structured_replies_(uses_structured_replies),
      memory_(memory),
      handle_progress_(std::move(handle_progress)) {}

template <Record... Records>
void ReplyWriter::send_records(const Records&... records) {
  record_sent_bytes();
  MutableByteSpan output = stream_.append_output((sizeof(Records) + ...) - prefix_size_);
  for (const ByteSpan record : {get_record_bytes(records)...}) {
    const ByteSpan bytes = record.subspan(std::exchange(prefix_size_, 0));
    copy_bytes(bytes, output);
    output = output.subspan(bytes.size());
  }
}

void ReplyWriter::send_status(Command command, uint64_t cookie, ReplyError error) {
  if (!uses_structured_replies_ ||
      (command != Command::kRead && command != Command::kBlockStatus && prefix_size_ == 0)) {
    send_records(SimpleReplyHeader{.error = std::to_underlying(error), .cookie = cookie});
  } else if (error == ReplyError::kNone) {
    send_records(make_chunk_header(cookie, ChunkType::kNone, 0));
  } else {
    send_records(make_chunk_header(cookie, ChunkType::kError, sizeof(ErrorDescriptor)),
                 ErrorDescriptor{.error = std::to_underlying(error), .message_length = 0});
  }
  record_queued_reply();
}

void ReplyWriter::send_connection_id(uint64_t cookie, uint64_t connection_id) {
  send_records(SimpleReplyHeader{.error = 0, .cookie = cookie}, BigUint64(connection_id));
  record_queued_reply();
}

bool ReplyWriter::send_reply_prefix() {
  if (prefix_size_ != 0) {
    return false;
  }
  const BigUint32 magic = uses_structured_replies_ ? kChunkMagic : kSimpleReplyMagic;
  prefix_size_ = 1;
  copy_bytes(get_record_bytes(magic).first(prefix_size_), stream_.append_output(prefix_size_));
  stream_.flush();
  return true;
}

void ReplyWriter::send_read_header(const Request& request, uint32_t start, uint32_t end) {
  if (uses_structured_replies_) {
    const BigUint64 offset = request.offset + start;
    ChunkHeader header =
        make_chunk_header(request.cookie, ChunkType::kOffsetData, sizeof(offset) + end - start);
    header.flags = end == request.length ? kChunkDone : 0;
    send_records(header, offset);
  } else {
    send_records(SimpleReplyHeader{.error = 0, .cookie = request.cookie});
  }
}

void ReplyWriter::send_slices(Request& request) {
  record_sent_bytes();
  for (BufferChain& slice : request.slices) {
    for (Buffer& buffer : slice) {
      // The buffer of a block status reply includes its header.
      if (const size_t sent_size = std::exchange(prefix_size_, 0); sent_size > 0) {
        buffer = buffer.get_slice(sent_size, buffer.size() - sent_size);
      }
      stream_.write(std::move(buffer));
    }
    slice.clear();
  }
  record_queued_reply();
}

// It precedes each addition to the queue, which would otherwise hide the progress.
void ReplyWriter::record_sent_bytes() {
  if (backlog_size_ == 0) {
    return;
  }
  if (const uint64_t queued_bytes = stream_.get_queued_bytes(); queued_bytes < backlog_size_) {
    backlog_reply_count_ -=
        std::min(backlog_reply_count_, (backlog_size_ - queued_bytes) / sizeof(SimpleReplyHeader));
    set_backlog_size(queued_bytes);
    handle_progress_();
  }
}

void ReplyWriter::record_queued_reply() {
  if (const uint64_t queued_bytes = stream_.get_queued_bytes(); queued_bytes >= kMinBacklogSize) {
    const bool is_new_backlog = backlog_size_ == 0;
    set_backlog_size(queued_bytes);
    ++backlog_reply_count_;
    Scheduler::get_current().schedule_after_poll(monitor_);
    if (is_new_backlog) {
      handle_progress_();
    }
  }
}

void ReplyWriter::set_backlog_size(uint64_t queued_bytes) {
  memory_.remove_usage(backlog_size_);
  backlog_size_ = queued_bytes;
  if (queued_bytes < kMinBacklogSize) {
    backlog_size_ = backlog_reply_count_ = 0;
  }
  memory_.add_usage(backlog_size_);
}

void ReplyWriter::monitor_backlog() {
  record_sent_bytes();
  set_backlog_size(stream_.get_queued_bytes());
  progress_waiter_.cancel_all();
  if (backlog_size_ > 0) {
    progress_waiter_.spawn(wait_for_progress());
  }
}

Task<> ReplyWriter::wait_for_progress() {
  while (backlog_size_ > 0) {
    const uint64_t limit = backlog_size_ - 1;
    co_await stream_.wait_writable(limit);
    if (stream_.get_queued_bytes() > limit) {  // The stream has failed.
      set_backlog_size(0);
      handle_progress_();
    }
    record_sent_bytes();
  }
}

}  // namespace caldera::nbd
