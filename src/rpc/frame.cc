#include "rpc/frame.h"

#include <algorithm>
#include <array>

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

// Stores `header` and its checksums in front of the body in `header_and_body`.
void store_header(FrameHeader header, MutableByteSpan header_and_body) {
  const ByteSpan body = header_and_body.subspan(kHeaderSize);
  header.body_size = body.size();
  header.body_checksum = compute_checksum(body);
  header.header_checksum = compute_header_checksum(header);
  copy_bytes(get_record_bytes(header), header_and_body);
}

}  // namespace

Result<OutgoingFrame> encode_frame(FrameHeader header, const google::protobuf::MessageLite& body,
                                   BufferChain payload) {
  const size_t body_size = body.ByteSizeLong();
  const size_t payload_size = get_total_size(payload);
  RETURN_IF_ERROR(check_sizes(body_size, payload_size));
  Buffer bytes = Buffer::allocate(kHeaderSize + body_size);
  body.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data() + kHeaderSize));
  header.payload_size = payload_size;
  store_header(header, bytes.get_bytes());
  return OutgoingFrame{std::move(bytes), std::move(payload)};
}

OutgoingFrame encode_error_frame(uint64_t request_id, const Error& error) {
  proto::ErrorBody body;
  body.set_code(std::to_underlying(error.code));
  body.set_message(error.message.substr(0, kMaxErrorTextSize));
  body.set_detail(error.detail.substr(0, kMaxErrorTextSize));
  return *encode_frame({.kind = FrameKind::kError, .request_id = request_id}, body);
}

OutgoingFrame encode_heartbeat_frame() {
  Buffer bytes = Buffer::allocate(kHeaderSize);
  store_header({.kind = FrameKind::kHeartbeat}, bytes.get_bytes());
  return {std::move(bytes)};
}

void write_frame(Stream& stream, OutgoingFrame frame) {
  kMessagesSent.add();
  stream.write(std::move(frame.header_and_body));
  for (Buffer& buffer : frame.payload) {
    if (!buffer.empty()) {
      stream.write(std::move(buffer));
    }
  }
}

Error parse_error_body(const Buffer& bytes) {
  proto::ErrorBody body;
  if (const Status status = parse_message(bytes.get_bytes(), body); !status) {
    return status.error();
  }
  return {decode_error_code(body.code()), body.message(), body.detail()};
}

Result<bool> FrameReader::read_header() {
  if (frame_offset_ >= kHeaderSize) {
    return true;
  }
  ASSIGN_OR_RETURN(const bool is_complete,
                   read_section(std::as_writable_bytes(std::span(&frame_.header, 1)), 0));
  if (is_complete) {
    RETURN_IF_ERROR(check_header(frame_.header));
  }
  return is_complete;
}

Result<std::optional<IncomingFrame>> FrameReader::read_frame() {
  ASSIGN_OR_RETURN(bool is_complete, read_header());
  if (!is_complete) {
    return std::nullopt;
  }
  const FrameHeader& header = frame_.header;
  if (frame_.body.empty() && frame_.payload.empty()) {
    frame_.body = Buffer::allocate(header.body_size);
    frame_.payload = allocate_disk_buffer(header.payload_size);
  }
  ASSIGN_OR_RETURN(is_complete, read_section(frame_.body.get_bytes(), kHeaderSize));
  if (is_complete) {
    ASSIGN_OR_RETURN(is_complete,
                     read_section(frame_.payload.get_bytes(), kHeaderSize + header.body_size));
  }
  if (!is_complete) {
    return std::nullopt;
  }
  const uint32_t body_checksum = compute_checksum(frame_.body.get_bytes());
  if (header.body_checksum != body_checksum) {
    return make_error(ErrorCode::kCorrupt, "RPC frame has body_checksum {:#x}, expected {:#x}",
                      header.body_checksum, body_checksum);
  }
  kMessagesReceived.add();
  frame_offset_ = 0;
  return std::move(frame_);
}

Result<bool> FrameReader::skip_frame() {
  const size_t frame_size = kHeaderSize + frame_.header.get_content_size();
  std::array<std::byte, 16 * kKiB> discarded;
  while (frame_offset_ < frame_size) {
    const size_t length = std::min(discarded.size(), frame_size - frame_offset_);
    ASSIGN_OR_RETURN(const bool is_complete,
                     read_section(std::span(discarded).first(length), frame_offset_));
    if (!is_complete) {
      return false;
    }
  }
  frame_offset_ = 0;
  return true;
}

Result<bool> FrameReader::read_section(MutableByteSpan section, size_t section_offset) {
  while (frame_offset_ < section_offset + section.size()) {
    ASSIGN_OR_RETURN(const size_t byte_count,
                     stream_.read_available(section.subspan(frame_offset_ - section_offset)));
    if (byte_count == 0) {
      return false;
    }
    frame_offset_ += byte_count;
    has_progress_ = true;
  }
  return true;
}

}  // namespace caldera::rpc
