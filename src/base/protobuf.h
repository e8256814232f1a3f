// Parsing of protobuf messages. Both functions fail with kCorrupt.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace caldera {

// Replaces the content of `message`.
template <typename Message>
Status parse_message(ByteSpan bytes, Message& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorrupt, "{} bytes are not a valid {}", bytes.size(),
                      message.GetTypeName());
  }
  return {};
}

template <typename Message>
Result<Message> parse_message(ByteSpan bytes) {
  Message message;
  RETURN_IF_ERROR(parse_message(bytes, message));
  return message;
}

}  // namespace caldera
