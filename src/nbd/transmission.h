#pragma once

#include <optional>
#include <vector>

#include "nbd/continuation_tracker.h"
#include "nbd/reply_writer.h"
#include "nbd/server.h"
#include "runtime/lazy_timer.h"

namespace caldera::nbd {

// The transmission phase of one connection. One coroutine parses all requests that have arrived,
// and passes them to the device as Operations. The end of a request's last Operation queues its
// reply, so replies may be reordered.
//
// A modification without memory stops the parser. A read without memory waits in a queue, which
// later modifications overtake. Modifications that wait for the ownership lock have their own
// queue.
class Transmission {
 public:
  // `stream` and `device` must outlive this object.
  Transmission(Stream& stream, BlockDevice& device, Extensions extensions, ConnectionLimits limits);
  ~Transmission();

  // Returns when the connection must be closed.
  Task<Status> serve_requests();

  // Makes serve_requests() return `outcome`, unless it has one.
  void end_connection(Status outcome);

 private:
  struct WaitingModification {
    Request* request;
    Buffer data;  // Of its next slice.
  };

  Task<Status> receive_requests();
  bool may_receive_request() const;
  Task<Status> receive_payload(MutableByteSpan missing_bytes, size_t allocated_size);
  Task<Status> answer_instance_request(RequestHeader header);
  Task<Status> answer_identifier_request(RequestHeader header);
  // Fails instead if `error` requires a reconnection.
  Status send_extension_error(const RequestHeader& header, const Error& error);
  ReplyError get_flush_result() const;
  Task<> wait_for_streamed_read();
  void send_status(const RequestHeader& header, ReplyError error);
  void start_modification(Request& request, Buffer data);
  void enqueue_for_ownership(Request& request, Buffer data);
  Task<> acquire_ownership();
  Task<Status> check_client_liveness();
  Task<Status> finish_requests();
  void report_close();

  void start_reads();
  bool admits_read(const Request& request) const;
  Task<> answer_block_status(Request& request, Operation operation);

  void dispatch_operation(Request& request, Operation operation, Buffer data = {});
  void handle_result(Request& request, uint64_t offset, const Error* error);
  void send_reply_if_finished(Request& request);
  void send_reply(Request& request);
  void send_partial_reply(Request& request);
  // Whether each part of a streamed read is a chunk, so that an error can follow it.
  bool permits_chunks(const Request& request) const;

  // Call before the parser waits for anything but input, since only input shows it a hangup. The
  // checks also send the heartbeats that replace the replies to a relay's probes.
  void start_hangup_checks();
  Task<> check_for_hangup();

  void restart_stall_timer();
  void handle_stall_timeout();
  void resume_waiting_requests();

  Stream& stream_;
  BlockDevice& device_;
  const DeviceInfo& info_;
  std::unique_ptr<RequestTable> requests_;
  Extensions extensions_;
  ContinuationTracker continuations_;
  bool is_parsing_request_ = false;
  bool is_receiving_payload_ = false;
  bool is_checking_liveness_ = false;
  bool is_throttled_ = false;
  bool is_disconnecting_ = false;
  bool is_close_reported_ = false;
  bool has_peer_ended_output_ = false;  // As of a hangup check, whose probe causes a reset.
  std::vector<WaitingModification> waiting_modifications_;
  uint64_t waiting_modification_bytes_ = 0;
  IntrusiveList<Request> waiting_reads_;  // Only the first may have started.
  // A read whose reply is partly sent. The finished requests wait for it.
  Request* streamed_read_ = nullptr;
  uint32_t streamed_length_ = 0;  // The sent bytes of its data.
  IntrusiveList<Request> finished_requests_;
  WaitQueue state_changed_;
  ConnectionLimits limits_;
  ReplyWriter replies_;
  std::optional<Status> outcome_;
  WaitQueue outcome_set_;
  Callback read_starter_{[this] { start_reads(); }};
  LazyTimer stall_timer_{[this] { handle_stall_timeout(); }};
  BulkScheduler::Queue bulk_queue_{device_};
  TaskScope block_status_tasks_;
  TaskScope acquisition_;
  TaskScope hangup_checker_;
};

}  // namespace caldera::nbd
