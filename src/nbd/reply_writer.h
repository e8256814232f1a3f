#pragma once

#include <functional>

#include "nbd/request_table.h"
#include "runtime/stream.h"
#include "runtime/task_scope.h"

namespace caldera::nbd {

// Encodes the replies of the transmission phase and queues them on a Stream. Only READ and
// BLOCK_STATUS get structured replies, because the simple reply is shorter.
//
// Queued output above a small threshold is a backlog, which counts as usage of `memory`.
class ReplyWriter {
 public:
  // `handle_progress` is called when a backlog begins or shrinks.
  ReplyWriter(Stream& stream, bool uses_structured_replies, MemoryPool& memory,
              std::function<void()> handle_progress);
  ~ReplyWriter() { memory_.remove_usage(backlog_size_); }

  // Sends a reply without a payload.
  void send_status(Command command, uint64_t cookie, ReplyError error);

  // The same for a command for which is_identifier_request() holds.
  void send_connection_id(uint64_t cookie, uint64_t connection_id);

  // Sends the first byte of the next reply in advance, or returns false if it is already sent. With
  // structured replies, that reply is then structured for any command.
  bool send_reply_prefix();

  // Sends the part of a successful read's reply that precedes its bytes from `start` to `end`. A
  // simple reply has only one such part.
  void send_read_header(const Request& request, uint32_t start, uint32_t end);

  // Sends and removes the results in Request::slices.
  void send_slices(Request& request);

  uint64_t get_backlog_size() const { return backlog_size_; }

  // Returns the number of replies that have joined the backlog, less one for each reply header's
  // worth of bytes that the client has received since.
  size_t get_backlog_reply_count() const { return backlog_reply_count_; }

 private:
  template <Record... Records>
  void send_records(const Records&... records);
  void record_sent_bytes();
  void record_queued_reply();
  void set_backlog_size(uint64_t queued_bytes);
  void monitor_backlog();
  Task<> wait_for_progress();

  Stream& stream_;
  bool uses_structured_replies_;
  size_t prefix_size_ = 0;  // The bytes of the next reply that are already sent.
  uint64_t backlog_size_ = 0;
  size_t backlog_reply_count_ = 0;
  MemoryPool& memory_;
  std::function<void()> handle_progress_;
  Callback monitor_{[this] { monitor_backlog(); }};
  TaskScope progress_waiter_;
};

}  // namespace caldera::nbd
