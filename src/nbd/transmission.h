#pragma once

#include <optional>

#include "nbd/reply_writer.h"
#include "nbd/request_validation.h"
#include "nbd/server.h"
#include "runtime/task_scope.h"

namespace caldera::nbd {

// The transmission phase of one connection. One coroutine receives the requests, and starts another
// for each of them, so replies may be reordered.
class Transmission {
 public:
  // All arguments must outlive this object.
  Transmission(Stream& stream, BlockDevice& device, Extensions extensions,
               const ConnectionLimits& limits);

  // Returns when the connection must be closed. Destruction cancels the unfinished requests.
  Task<Status> serve_requests();

 private:
  // A request with the memory that it may use.
  struct Request {
    RequestHeader header;
    ReplyError error = ReplyError::kNone;
    Buffer payload;
    Semaphore::Permit connection_permit;
    Semaphore::Permit shared_permit;
  };

  Task<Status> receive_requests();
  Task<Status> finish_requests();
  Task<> execute_request(Request request);
  Task<Status> send_block_status(const RequestHeader& header);
  void report_failure(const RequestHeader& header, Error error);

  // Awaits `transfer`, whose progress depends on the client, under the stall timeout.
  Task<Status> wait_for_client(Task<Status> transfer);

  void end_connection(Status outcome);

  Stream& stream_;
  BlockDevice& device_;
  Extensions extensions_;
  const ConnectionLimits& limits_;
  ReplyWriter replies_;
  Semaphore connection_memory_;
  std::optional<Status> outcome_;
  WaitQueue outcome_set_;
  TaskScope requests_;
};

}  // namespace caldera::nbd
