// The server side of one NBD connection. It has two steps, so that the caller can move the Stream
// to the thread that owns the export in between.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "nbd/block_device.h"
#include "nbd/bulk_scheduler.h"
#include "nbd/handshake.h"
#include "nbd/memory_budget.h"
#include "nbd/request_validation.h"
#include "runtime/task_scope.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

inline constexpr Duration kDefaultHandshakeTimeout = 10s;

// How long the server waits, after its last reply, for the client to close the connection.
inline constexpr Duration kCloseTimeout = 5s;

inline constexpr Duration kHangupCheckInterval = 200ms;

// Opens the export `export_name`. It may be cancelled, and the message of its error is sent to
// the client. It is called for each INFO, GO and EXPORT_NAME option, so a connection may call it
// several times, and with other names than the first. A device is destroyed before the next call.
// The server sets no timeout for it, and closes the connection after kTimeout or kConflict.
using DeviceOpener =
    std::function<Task<Result<std::unique_ptr<BlockDevice>>>(std::string export_name)>;

// All connections of a thread get copies of one object.
struct ConnectionLimits {
  std::shared_ptr<MemoryBudget> memory = std::make_shared<MemoryBudget>();
  std::shared_ptr<BulkScheduler> scheduler = std::make_shared<BulkScheduler>();

  // A connection that reaches it is not read until a request completes.
  uint32_t max_in_flight_requests = 1024;

  // The total time that the client may take to negotiate, without the time in the DeviceOpener.
  Duration handshake_timeout = kDefaultHandshakeTimeout;

  // A client that transfers no byte of a payload or of its replies for this long is disconnected,
  // but only if `memory` is under pressure. A paused VM otherwise keeps its connection.
  Duration stall_timeout = 60s;
};

struct NegotiatedExport {
  std::unique_ptr<BlockDevice> device;
  Extensions extensions;
};

// Resumes once `client` has ended its output or has sent Stream::kMaxPeekSize bytes, but not in the
// first second, so that a client can send all of its requests without waiting for a reply. Consumes
// no input.
Task<> wait_for_hangup(Stream& client);

// Returns the result of `task`. Cancels it, and returns nullopt, at `deadline` or after a hangup.
template <typename T>
Task<std::optional<T>> run_until_hangup(Task<T> task, Stream& client,
                                        Instant deadline = Instant::max()) {
  std::optional<T> result;
  TaskScope tasks;
  tasks.spawn(store_result(std::move(task), result));
  if (!result) {
    tasks.spawn(wait_for_hangup(client));
    co_await tasks.wait_for_next(deadline);
  }
  co_return result;
}

// Greets the client and answers its options until it first names an export. Fails with kTimeout
// after `timeout`, kInvalidArgument on a protocol violation, and kUnavailable if the client leaves.
Task<Result<Handshake>> begin_handshake(Stream& stream,
                                        Duration timeout = kDefaultHandshakeTimeout);

// Like begin_handshake(), but requires STARTTLS first, and then replaces `stream` with the result
// of `start_tls`. Also fails with kPermissionDenied.
Task<Result<Handshake>> begin_tls_handshake(std::unique_ptr<Stream>& stream,
                                            const TlsStarter& start_tls,
                                            Duration timeout = kDefaultHandshakeTimeout);

// Answers the pending option of `handshake`, and negotiates until the client enters the
// transmission phase. Fails like begin_handshake().
Task<Result<NegotiatedExport>> finish_handshake(Stream& stream, Handshake handshake,
                                                DeviceOpener open_device,
                                                Duration timeout = kDefaultHandshakeTimeout);

// Calls finish_handshake(), and serves requests until the connection ends. Succeeds if the client
// ended it with DISC. Also fails with the error of the device that ended the connection. The caller
// then destroys `stream`.
Task<Status> serve_connection(Stream& stream, Handshake handshake, DeviceOpener open_device,
                              ConnectionLimits limits);

}  // namespace caldera::nbd
