#pragma once

#include <memory>
#include <optional>

#include "nbd/transmission.h"

namespace caldera {

// An NBD connection in its transmission phase, between two threads.
struct DetachedConnection {
  DetachedStream attach_stream;
  nbd::NegotiatedExport negotiated;
};

// An NBD connection in its transmission phase.
class ClientConnection : public ListHook {
 public:
  ClientConnection(std::unique_ptr<Stream> stream, nbd::NegotiatedExport negotiated,
                   const nbd::ConnectionLimits& limits);

  // Returns when the connection has ended or has been detached.
  Task<> serve_requests();

  // Closes the connection without a reply to its remaining requests.
  void abort(const Error& error) { transmission_->end_connection(std::unexpected(error)); }

  // Stops reading from `connections`, and detaches them once all of their requests are answered. If
  // that has not happened by `deadline`, they continue, and the result is empty.
  static Task<std::vector<DetachedConnection>> try_detach_all(
      IntrusiveList<ClientConnection>& connections, Instant deadline);

 private:
  Task<> run_transmission();

  std::unique_ptr<Stream> stream_;
  nbd::NegotiatedExport negotiated_;
  std::optional<nbd::Transmission> transmission_;
  WaitQueue ended_;
  TaskScope tasks_;
};

}  // namespace caldera
