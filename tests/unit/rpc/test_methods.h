// Methods and helpers that the RPC tests share. ErrorBody serves as an arbitrary message.
#pragma once

#include <string>

#include "rpc/client.h"
#include "rpc/frame.h"
#include "rpc/rpc.pb.h"
#include "rpc/server.h"
#include "support/memory_stream.h"

namespace caldera::rpc {

using Message = proto::ErrorBody;

// These have the identifiers, and so the roles, of storage methods. kEcho is for gateways.
inline constexpr Method<Message, Message> kEcho{100};
inline constexpr Method<Message, Message> kSleep{101};  // `code` is in milliseconds.
inline constexpr Method<Message, Message> kFail{102};
inline constexpr Method<Message, void> kRecord{103};

inline Message make_message(uint32_t code, std::string text = {}) {
  Message message;
  message.set_code(code);
  message.set_message(std::move(text));
  return message;
}

inline std::string encode_frame(const FrameHeader& header, const Message& body,
                                const Buffer& payload = {}) {
  MemoryStream stream({});
  write_frame(stream, header,
              {.body = serialize_body(body).get_bytes(),
               .payload = {&payload, 1},
               .send_deadline = Instant::max(),
               .flushes = true});
  return stream.get_sent_bytes();
}

inline Buffer make_pattern(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  for (size_t index = 0; index < size; ++index) {
    buffer.data()[index] = static_cast<std::byte>((index + size) % 251);
  }
  return buffer;
}

inline bool has_equal_bytes(const Buffer& left, const Buffer& right) {
  return to_string_view(left.get_bytes()) == to_string_view(right.get_bytes());
}

inline Task<Result<Reply<Message>>> echo_request(Received<Message> request) {
  co_return Reply<Message>{std::move(request.body), {std::move(request.payload)}};
}

}  // namespace caldera::rpc
