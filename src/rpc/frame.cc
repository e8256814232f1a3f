#include "rpc/frame.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/counters.h"
#include "base/protobuf.h"
#include "rpc/method.h"
#include "rpc/rpc.pb.h"
#include "runtime/disk_buffer_pool.h"

namespace caldera::rpc {
namespace {

constexpr size_t kHeaderSize = sizeof(FrameHeader);
constexpr size_t kMaxErrorTextSize = 1 * kMiB;

const Counter kMessagesSent("rpc_messages_sent");
const Counter kMessagesReceived("rpc_messages_received");

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_checksum(get_record_bytes(header).subspan(sizeof(header.header_checksum)));
}

Status check_sizes(size_t body_size, size_t payload_size) {
  if (body_size > kMaxBodySize || payload_size > kMaxPayloadSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "RPC message is too large: body_size={} (limit {}), payload_size={} "
                      "(limit {})",
                      body_size, kMaxBodySize, payload_size, kMaxPayloadSize);
  }
  return {};
}

Status check_header(const FrameHeader& header) {
  if (header.version != kFrameVersion) {
    return make_error(ErrorCode::kUnsupported, "RPC frame has version {}, expected {}",
                      header.version, kFrameVersion);
  }
  if (header.header_checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kCorrupt, "RPC frame has header_checksum {:#x}, expected {:#x}",
                      header.header_checksum, compute_header_checksum(header));
  }
  return check_sizes(header.body_size, header.payload_size);
}

}  // namespace

Status check_message_size(const OutgoingMessage& message) {
  return check_sizes(message.body.size(), get_total_size(message.payload));
}

void write_frame(Stream& stream, const FrameHeader& header, const OutgoingMessage& message) {
  FrameHeader complete = header;
  complete.body_size = message.body.size();
  complete.payload_size = get_total_size(message.payload);
  complete.body_checksum = compute_checksum(message.body);
  complete.header_checksum = compute_header_checksum(complete);
  const MutableByteSpan bytes =
      stream.append_output(kHeaderSize + message.body.size(), message.send_deadline);
  copy_bytes(get_record_bytes(complete), bytes);
  copy_bytes(message.body, bytes.subspan(kHeaderSize));
  for (const Buffer& buffer : message.payload) {
    stream.write(buffer, message.send_deadline);
  }
  kMessagesSent.add();
  if (message.flushes) {
    stream.flush();
  }
}

Buffer serialize_body(const google::protobuf::MessageLite& body) {
  Buffer bytes = Buffer::allocate(body.ByteSizeLong());
  body.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

Buffer serialize_error_body(const Error& error) {
  proto::ErrorBody body;
  body.set_code(std::to_underlying(error.code));
  body.set_message(error.message.substr(0, kMaxErrorTextSize));
  body.set_detail(error.detail.substr(0, kMaxErrorTextSize));
  return serialize_body(body);
}

Error parse_error_body(ByteSpan bytes) {
  proto::ErrorBody body;
  if (const Status status = parse_message(bytes, body); !status) {
    return status.error();
  }
  return {decode_error_code(body.code()), body.message(), body.detail()};
}

Result<bool> FrameReader::read_header() {
  if (received_size_ >= kHeaderSize) {
    return true;
  }
  ASSIGN_OR_RETURN(const ByteSpan bytes, peek_section(0, kHeaderSize));
  if (bytes.size() < kHeaderSize) {
    return false;
  }
  header_ = load_record<FrameHeader>(bytes);
  stream_.consume_input(kHeaderSize);
  RETURN_IF_ERROR(check_header(header_));
  return true;
}

Result<bool> FrameReader::read_content() {
  ASSIGN_OR_RETURN(const bool is_complete, is_content_in_place() ? peek_content() : copy_content());
  if (!is_complete) {
    return false;
  }
  const uint32_t body_checksum = compute_checksum(message_.body);
  if (header_.body_checksum != body_checksum) {
    return make_error(ErrorCode::kCorrupt, "RPC frame has body_checksum {:#x}, expected {:#x}",
                      header_.body_checksum, body_checksum);
  }
  kMessagesReceived.add();
  return true;
}

void FrameReader::finish_frame() {
  if (is_content_in_place()) {
    stream_.consume_input(header_.get_content_size());
  }
  message_ = {};
  body_buffer_ = {};
  received_size_ = 0;
}

Result<bool> FrameReader::skip_frame() {
  const size_t frame_size = kHeaderSize + header_.get_content_size();
  while (received_size_ < frame_size) {
    ASSIGN_OR_RETURN(const ByteSpan input, stream_.peek_input());
    if (input.empty()) {
      return false;
    }
    const size_t byte_count = std::min(input.size(), frame_size - received_size_);
    stream_.consume_input(byte_count);
    record_progress(received_size_ + byte_count);
  }
  received_size_ = 0;
  return true;
}

void FrameReader::record_progress(size_t received_size) {
  has_progress_ |= received_size > std::exchange(received_size_, received_size);
}

Result<ByteSpan> FrameReader::peek_section(size_t offset, size_t size) {
  ASSIGN_OR_RETURN(const ByteSpan input, stream_.peek_input(size));
  const ByteSpan section = input.first(std::min(input.size(), size));
  record_progress(offset + section.size());
  return section;
}

Result<bool> FrameReader::read_section(MutableByteSpan section, size_t offset) {
  while (received_size_ < offset + section.size()) {
    ASSIGN_OR_RETURN(const size_t byte_count,
                     stream_.read_available(section.subspan(received_size_ - offset)));
    if (byte_count == 0) {
      return false;
    }
    record_progress(received_size_ + byte_count);
  }
  return true;
}

bool FrameReader::is_content_in_place() const {
  return message_.payload_buffer.empty() && header_.get_content_size() <= Stream::kMaxPeekSize;
}

Result<bool> FrameReader::peek_content() {
  ASSIGN_OR_RETURN(const ByteSpan content, peek_section(kHeaderSize, header_.get_content_size()));
  if (content.size() < header_.get_content_size()) {
    return false;
  }
  message_.body = content.first(header_.body_size);
  message_.payload = content.subspan(header_.body_size);
  return true;
}

Result<bool> FrameReader::copy_content() {
  if (body_buffer_.size() != header_.body_size) {
    body_buffer_ = Buffer::allocate(header_.body_size);
  }
  if (message_.payload_buffer.size() != header_.payload_size) {
    message_.payload_buffer = allocate_disk_buffer(header_.payload_size);
  }
  message_.body = body_buffer_.get_bytes();
  message_.payload = message_.payload_buffer.get_bytes();
  ASSIGN_OR_RETURN(const bool has_body, read_section(body_buffer_.get_bytes(), kHeaderSize));
  if (!has_body) {
    return false;
  }
  return read_section(message_.payload_buffer.get_bytes(), kHeaderSize + header_.body_size);
}

}  // namespace caldera::rpc
