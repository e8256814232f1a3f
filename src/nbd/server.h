// The server side of one NBD connection. It has two steps, so that the caller can move the Stream
// to the thread that owns the export in between.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "nbd/block_device.h"
#include "nbd/handshake.h"
#include "runtime/semaphore.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

inline constexpr Duration kDefaultHandshakeTimeout = 10s;

// Opens the export `export_name`. No timeout applies to it, and the message of its error is sent to
// the client. It is called for each INFO, GO and EXPORT_NAME option, so a connection may call it
// several times, and with other names than the first. A device is destroyed before the next call.
using DeviceOpener =
    std::function<Task<Result<std::unique_ptr<BlockDevice>>>(std::string export_name)>;

struct ConnectionLimits {
  // Counts the payload bytes of the requests in flight on all connections of the thread. Its
  // capacity should be several times `max_in_flight_bytes`. It must outlive the connections.
  Semaphore& shared_memory;

  // A connection that reaches either limit is not read until a request completes.
  uint32_t max_in_flight_requests = 256;
  uint64_t max_in_flight_bytes = 64 * kMiB;

  // A request holds its `shared_memory` until at most this many reply bytes are unsent.
  uint64_t max_unsent_bytes = 256 * kKiB;

  // The total time that the client may take to negotiate, without the time in the DeviceOpener.
  Duration handshake_timeout = kDefaultHandshakeTimeout;

  // A client that takes longer to send a payload or to receive its replies is disconnected, but
  // only if another request waits for `shared_memory`. A paused VM otherwise keeps its connection.
  Duration stall_timeout = 5s;
};

// Greets the client and answers its options until it first names an export. Fails with kTimeout
// after `timeout`, kInvalidArgument on a protocol violation, and kUnavailable if the client leaves.
Task<Result<Handshake>> begin_handshake(Stream& stream,
                                        Duration timeout = kDefaultHandshakeTimeout);

// Like begin_handshake(), but requires STARTTLS first, and then replaces `stream` with the result
// of `start_tls`. Also fails with kPermissionDenied.
Task<Result<Handshake>> begin_tls_handshake(std::unique_ptr<Stream>& stream,
                                            const TlsStarter& start_tls,
                                            Duration timeout = kDefaultHandshakeTimeout);

// Answers the pending option of `handshake`, finishes the negotiation, and serves requests until
// the connection ends. Succeeds if the client ended it with DISC. Fails like begin_handshake(), or
// with the error of the device that ended the connection. The caller then destroys `stream`.
Task<Status> serve_connection(Stream& stream, Handshake handshake, DeviceOpener open_device,
                              ConnectionLimits limits);

}  // namespace caldera::nbd
