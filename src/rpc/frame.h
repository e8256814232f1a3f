// The wire format of docs/formats/rpc.md.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "runtime/clock.h"
#include "runtime/network.h"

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
  uint32_t reserved = 0;

  size_t get_content_size() const { return size_t{body_size} + payload_size; }
};
static_assert(sizeof(FrameHeader) == 32);

struct IncomingFrame {
  FrameHeader header;
  Buffer body;
  Buffer payload;
};

struct OutgoingFrame {
  Buffer header_and_body;
  BufferChain payload;

  size_t get_size() const { return header_and_body.size() + get_total_size(payload); }
};

// Completes the sizes and checksums of `header`. Fails with kInvalidArgument if `body` or `payload`
// exceeds its size limit.
Result<OutgoingFrame> encode_frame(FrameHeader header, const google::protobuf::MessageLite& body,
                                   BufferChain payload = {});
OutgoingFrame encode_error_frame(uint64_t request_id, const Error& error);
OutgoingFrame encode_heartbeat_frame();

void write_frame(Stream& stream, OutgoingFrame frame);

// Returns kCorrupt if `bytes` is malformed.
Error parse_error_body(const Buffer& bytes);

// Reads frames without waiting. A result of false or nullopt means that the stream has no more
// bytes for now: repeat the call once it is readable. After an error the stream is unusable.
class FrameReader {
 public:
  explicit FrameReader(Stream& stream) : stream_(stream) {}

  // Returns whether the current frame's header is complete and valid. Allocates nothing.
  Result<bool> read_header();

  // Requires that read_header() has returned true.
  const FrameHeader& get_header() const { return frame_.header; }

  // Returns the current frame, and advances to the next one.
  Result<std::optional<IncomingFrame>> read_frame();

  // Returns whether the current frame was discarded completely. Requires a complete header.
  Result<bool> skip_frame();

  bool is_inside_frame() const { return frame_offset_ > 0; }

  // Returns whether any byte has been read since the previous call.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  // Fills `section`, which starts at `section_offset` of the frame. Returns whether it is full.
  Result<bool> read_section(MutableByteSpan section, size_t section_offset);

  Stream& stream_;
  IncomingFrame frame_;
  size_t frame_offset_ = 0;
  bool has_progress_ = false;
};

}  // namespace caldera::rpc
