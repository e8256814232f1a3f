#pragma once

#include <memory>

#include "rpc/message.h"

namespace caldera::rpc {

class ClientConnection;
struct QueuedRequest;

// The state of one request that awaits its reply. The caller derives from it, embeds it in its own
// state, and starts it with Channel::start_call(), any number of times. Destruction cancels it.
class Call {
 public:
  Call();
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  virtual ~Call();

  // Whether handle_reply() is still to be called.
  bool is_pending() const { return connection_ != nullptr || failure_ != nullptr; }

  // Ignores the reply, and withdraws the request unless it has been sent.
  void cancel();

 private:
  friend class ClientConnection;

  // Receives the response, the handler's error, or kUnavailable or kTimeout, whose outcome is
  // unknown. The event loop calls it, never start_call(). It may start, cancel and destroy any
  // Call, including this one, but must not destroy the Client.
  virtual void handle_reply(const Result<IncomingMessage>& reply) = 0;

  // May return `size` bytes into which the payload of the response is decrypted. `size` is not 0.
  virtual Buffer allocate_payload(size_t /*size*/) { return {}; }

  ClientConnection* connection_ = nullptr;
  uint64_t request_id_ = 0;
  Instant start_time_;
  Duration timeout_{};
  uint16_t method_id_ = 0;
  std::unique_ptr<QueuedRequest> queued_request_;  // While the connection cannot accept it.
  std::unique_ptr<Callback> failure_;              // Delivers a local error.
};

}  // namespace caldera::rpc
