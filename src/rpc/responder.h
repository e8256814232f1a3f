#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>

#include "rpc/message.h"
#include "runtime/semaphore.h"

namespace caldera::rpc {

class ServerConnection;

// What the Responders of one connection share.
struct ResponderContext
    : boost::intrusive_ref_counter<ResponderContext, boost::thread_unsafe_counter> {
  ServerConnection* connection = nullptr;  // Null once it has closed.
  Role caller_role = Role::kNone;
  std::shared_ptr<Semaphore> request_bytes;  // Outlives the Permits.
};

// The movable handle through which a handler replies, at once or later. The request counts toward
// the limits of ServerOptions until the reply, or the handle's destruction, which sends nothing. It
// may outlive the connection and the Server.
class Responder {
 public:
  Responder() = default;
  Responder(ResponderContext& context, uint64_t request_id, Semaphore::Permit permit)
      : context_(&context), request_id_(request_id), permit_(std::move(permit)) {}
  Responder(Responder&&) noexcept = default;
  Responder& operator=(Responder other) noexcept {
    permit_ = std::move(other.permit_);  // First, because `context_` owns its Semaphore.
    request_id_ = other.request_id_;
    context_ = std::move(other.context_);
    return *this;
  }

  // Whether it holds a request that has no reply yet. The functions below require that.
  bool is_pending() const { return context_ != nullptr; }

  Role get_caller_role() const { return context_->caller_role; }

  // These send nothing for a notification, or after the connection has closed.
  void send_response(const OutgoingMessage& response);
  void send_error(const Error& error);

 private:
  boost::intrusive_ptr<ResponderContext> context_;
  uint64_t request_id_ = 0;
  Semaphore::Permit permit_;
};

}  // namespace caldera::rpc
