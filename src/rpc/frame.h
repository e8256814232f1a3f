// The wire format of docs/formats/rpc.md.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "rpc/message.h"

namespace caldera::rpc {

inline constexpr uint8_t kFrameVersion = 1;

// The request_id of a request that has no response.
inline constexpr uint64_t kNotificationId = 0;

// A server sends some frame within this time of receiving any byte.
inline constexpr Duration kHeartbeatDelay = 250ms;

enum class FrameKind : uint8_t { kRequest = 1, kResponse = 2, kError = 3, kHeartbeat = 4 };

struct FrameHeader {
  uint32_t header_checksum = 0;
  uint8_t version = kFrameVersion;
  FrameKind kind = FrameKind::kRequest;
  uint16_t method_id = 0;
  uint64_t request_id = 0;
  uint32_t body_size = 0;
  uint32_t payload_size = 0;
  uint32_t body_checksum = 0;
  Lane lane = Lane::kForeground;  // Of a request.
  // Of a request's sender. 0 up to release 0.2.0, and on the bulk lanes, because that release reads
  // both fields as the lane.
  uint16_t newest_format_version = 0;

  size_t get_content_size() const { return size_t{body_size} + payload_size; }
};
static_assert(sizeof(FrameHeader) == 32);

// Fails with kInvalidArgument if the body or the payload of `message` exceeds its size limit.
Status check_message_size(const OutgoingMessage& message);

// Completes the sizes and checksums of `header`. Requires that check_message_size() succeeds.
void write_frame(Stream& stream, const FrameHeader& header, const OutgoingMessage& message);

Buffer serialize_body(const google::protobuf::MessageLite& body);
Buffer serialize_error_body(const Error& error);

// Returns kCorrupt if `bytes` is malformed.
Error parse_error_body(ByteSpan bytes);

// Reads frames without waiting. A result of false means that the stream has no more
// bytes for now: repeat the call once it is readable. After an error the stream is unusable.
class FrameReader {
 public:
  explicit FrameReader(Stream& stream) : stream_(stream) {}

  // Returns whether the current frame's header is complete and valid. Allocates nothing.
  Result<bool> read_header();

  // Requires that read_header() has returned true.
  const FrameHeader& get_header() const { return header_; }

  // Makes the current frame's payload arrive in `buffer`, unless that is empty. Requires a complete
  // header, and no call of read_content() for it.
  void set_payload_buffer(Buffer buffer) {
    CALDERA_ASSERT(buffer.empty() || buffer.size() == header_.payload_size);
    message_.payload_buffer = std::move(buffer);
  }

  // Returns whether the body and the payload are complete and valid. Requires a complete header.
  Result<bool> read_content();

  // These require that read_content() has returned true. The second advances to the next frame.
  const IncomingMessage& get_message() const { return message_; }
  void finish_frame();

  // Returns whether the current frame was discarded completely. Requires a complete header.
  Result<bool> skip_frame();

  bool is_inside_frame() const { return received_size_ > 0; }

  // Returns whether any byte has been read since the previous call.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  void record_progress(size_t received_size);

  // Returns the `size` unconsumed bytes at `offset` of the frame, or fewer if they have not
  // arrived.
  Result<ByteSpan> peek_section(size_t offset, size_t size);

  // Fills `section`, which starts at `offset` of the frame. Returns whether it is full.
  Result<bool> read_section(MutableByteSpan section, size_t offset);

  bool is_content_in_place() const;
  Result<bool> peek_content();
  Result<bool> copy_content();

  Stream& stream_;
  FrameHeader header_;
  IncomingMessage message_;
  Buffer body_buffer_;        // Empty if the content stays in the stream's input buffer.
  size_t received_size_ = 0;  // Of the current frame.
  bool has_progress_ = false;
};

}  // namespace caldera::rpc
