// Messages as bytes. The data path uses them directly, and protobuf methods are built on them.
#pragma once

#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "runtime/stream.h"

namespace caldera::rpc {

// Each lane to a server has its own connection. The values are part of the wire format.
enum class Lane : uint16_t {
  kForeground,  // Small messages that a client's I/O waits for.
  kBulk,        // Transfers that no client's I/O waits for.

  // Heartbeats, views and commands, which thousands of clients send to one server. These
  // connections stay open while that server is overloaded, so no TLS handshake is repeated.
  kControl,

  kForegroundBulk,  // Large transfers that a client's I/O waits for.
};
inline constexpr size_t kLaneCount = 4;

// Whether both ends serve `lane` as background work of their event loops.
constexpr bool is_bulk_lane(Lane lane) {
  return lane == Lane::kBulk || lane == Lane::kForegroundBulk;
}

// A remote procedure that defines the layout of its own bodies. Nobody may call it until it has a
// row in method_table.cc.
struct RawMethod {
  uint16_t id;  // Part of the wire format.
};

// A request or response to send.
struct OutgoingMessage {
  // Copied, and covered by the frame's checksum.
  ByteSpan body;

  // Bulk data that carries its own checksums. The Buffers are referenced until they are encrypted,
  // and must not be modified while Buffer::is_shared(). The span itself is not retained.
  std::span<const Buffer> payload;

  // The message leaves with the connection's next send, at this time at the latest.
  Instant send_deadline = kEndOfIteration;

  // Sends the connection's output, including this message, before the function returns.
  bool flushes = false;
};

// A received request or response. The spans are valid until the handler returns.
struct IncomingMessage {
  ByteSpan body;  // Not aligned: use load_record().
  ByteSpan payload;

  // Owns `payload`. It is empty if `payload` is in the connection's receive buffer, which is the
  // case if the receiver has allocated no Buffer and the message is within Stream::kMaxPeekSize.
  Buffer payload_buffer;

  // Returns the payload as a Buffer that the caller may keep. Copies it unless it has an owner.
  Buffer retain_payload() const {
    return payload_buffer.empty() ? Buffer::copy_from(payload) : payload_buffer;
  }
};

}  // namespace caldera::rpc
