#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/identity.h"

namespace caldera::rpc {

inline constexpr size_t kMaxBodySize = 64 * kMiB;
inline constexpr size_t kMaxPayloadSize = 64 * kMiB;

// A remote procedure whose request and response bodies are protobuf messages. Nobody may call it
// until it has a row in method_table.cc.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  uint16_t id;  // Part of the wire format.
};

// A received request or response. The payload is bulk data that bypasses protobuf; it is aligned
// like Buffer::allocate() and carries its own checksums.
template <typename Body>
struct Received {
  Body body;
  Buffer payload;
  Role caller_role = Role::kNone;  // Of a request.
};

// A response that a handler returns.
template <typename Body>
struct Reply {
  Body body;
  BufferChain payload;
};

}  // namespace caldera::rpc
