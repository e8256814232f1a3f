#pragma once

#include <map>
#include <memory>

#include "relay/relay.h"
#include "runtime/output_queue.h"

namespace caldera::relay {

// The unanswered requests and the unsent replies of an NBD connection, in a memfd. It is consistent
// with the socket whenever the process is killed, so another process can continue the connection:
// recvmmsg() and sendmmsg() store their byte counts in the memfd before they return, and every
// other change takes effect with one store.
class ConnectionLog {
 public:
  // `input` has been read from the socket after the handshake. Moves the unsent end of the
  // handshake from `output` to the log.
  static Result<std::unique_ptr<ConnectionLog>> create(const ConnectionSettings& settings,
                                                       ByteSpan input, OutputQueue& output);

  // The unanswered requests become unread input again. Fails with kUnsupported for another layout.
  static Result<std::unique_ptr<ConnectionLog>> recover(FileDescriptor memory);

  ~ConnectionLog();

  const FileDescriptor& get_memory() const { return memory_; }
  ConnectionSettings get_settings() const;
  WriteIdTable& get_write_ids() { return write_ids_; }

  // These do not block, and return the result of recv() or send().
  ssize_t receive_input(const FileDescriptor& socket, size_t max_size);
  ssize_t send_output(const FileDescriptor& socket);

  // Whether receive_input() has no room for `size` bytes, even without the answered requests.
  bool is_full(size_t size) const;

  // Whether a complete DISC has been received, even if it has not been read.
  bool has_disconnect_request();

  // Copies input that has been received and not yet read, and returns the byte count.
  size_t read_input(MutableByteSpan destination);

  // Moves the complete replies in `replies` to the log, and removes their requests from it.
  // Requires that no output is unsent.
  void add_replies(OutputQueue& replies);

  size_t get_unsent_size() const;

  // Frees the pages that hold no request and no reply.
  void release_unused_memory();

 private:
  struct State;
  struct Layout;

  ConnectionLog(FileDescriptor memory, Layout& layout);

  static Result<std::unique_ptr<ConnectionLog>> map_memory(FileDescriptor memory);

  State& get_state() const;
  void update_state(auto modify);
  MutableByteSpan get_input() const;
  void index_requests();
  size_t mark_answered_request(ByteSpan reply);  // Returns the size of the reply.
  void compact_input();
  std::set<uint64_t> list_unanswered_cookies();

  FileDescriptor memory_;
  Layout& layout_;
  WriteIdTable write_ids_;
  std::multimap<uint64_t, size_t> request_offsets_;  // Of the unanswered requests, by cookie.
  size_t indexed_size_ = 0;                          // The end of the last complete request.
  size_t answered_size_ = 0;
  size_t read_size_ = 0;
};

}  // namespace caldera::relay
