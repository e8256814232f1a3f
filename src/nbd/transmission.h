#pragma once

#include <optional>

#include "nbd/reply_writer.h"
#include "nbd/server.h"
#include "runtime/lazy_timer.h"

namespace caldera::nbd {

// The transmission phase of one connection. One coroutine parses all requests that have arrived,
// and passes them to the device as Operations. The end of a request's last Operation queues its
// reply, so replies may be reordered.
//
// A modification without memory stops the parser. A read without memory waits in a queue, which
// later modifications overtake.
class Transmission {
 public:
  // `stream` and `device` must outlive this object.
  Transmission(Stream& stream, BlockDevice& device, Extensions extensions, ConnectionLimits limits);
  ~Transmission();

  // Returns when the connection must be closed.
  Task<Status> serve_requests();

  // Stops the parser before the next request, until resume_input().
  void pause_input();
  void resume_input();

  // Makes serve_requests() return `outcome`, unless it has one.
  void end_connection(Status outcome);

  // Whether the input is paused, and the replies to all parsed requests are sent. Another
  // Transmission may then continue on the same stream.
  bool is_quiescent() const;

  // Resumes when is_quiescent(), the input is not paused, or the connection has ended.
  Task<> wait_until_quiescent();

 private:
  Task<Status> receive_requests();
  bool may_receive_request() const;
  Task<Status> receive_payload(MutableByteSpan missing_bytes, size_t allocated_size);
  Task<> answer_version_query(RequestHeader header);
  // Makes an open version query answer without a further change of the version.
  void expire_version_query();
  Task<Status> answer_claim(RequestHeader header);
  Task<Status> answer_identifier_request(RequestHeader header);
  // Fails instead if `error` requires a reconnection.
  Status send_extension_error(const RequestHeader& header, const Error& error);
  Task<Status> verify_client_liveness(LivenessCheck check);
  Task<> wait_for_admission(uint32_t payload_size, Duration delay);
  Task<> send_heartbeats();
  ReplyError get_flush_result() const;
  Task<> wait_for_streamed_read();
  void send_status(const RequestHeader& header, ReplyError error);
  void start_modification(Request& request, Buffer data);
  Task<Status> finish_requests();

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

  // Call before the parser waits for anything but input, since only input shows it a hangup.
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
  bool is_paused_ = false;
  bool is_parsing_request_ = false;
  bool is_receiving_payload_ = false;
  bool is_disconnecting_ = false;
  Instant version_query_deadline_;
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
  TaskScope version_query_;
  TaskScope hangup_checker_;
};

}  // namespace caldera::nbd
