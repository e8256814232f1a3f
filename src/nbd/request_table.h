#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "nbd/disk_state.h"
#include "nbd/memory_budget.h"
#include "nbd/operation.h"
#include "nbd/wire.h"
#include "runtime/task.h"

namespace caldera::nbd {

class RequestTable;

// A request from its arrival until its reply is queued.
struct Request : ListHook {
  explicit Request(RequestTable& owner) : table(owner) {}

  bool has_payload() const { return command == Command::kRead || command == Command::kWrite; }
  bool is_started() const { return started_length == length; }
  bool is_finished() const { return is_started() && operation_count == 0; }

  // Returns the length of the next Operation.
  uint32_t get_slice_length() const;

  // Returns the element of `slices` for the Operation at `slice_offset`.
  BufferChain& get_slice(uint64_t slice_offset);

  RequestTable& table;
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  Command command = Command::kRead;
  uint16_t flags = 0;
  Instant start_time;            // Of the first Operation.
  uint32_t started_length = 0;   // The prefix that has been passed to the device, or skipped.
  uint32_t operation_count = 0;  // That have not ended.
  uint32_t read_bytes = 0;       // Its usage of MemoryBudget::reads.
  ReplyError error = ReplyError::kNone;
  bool may_be_applied = false;  // Whether an Operation has ended with a result other than EPERM.
  bool is_fenced = false;
  bool is_bulk = false;
  bool is_paced = false;
  bool is_used = false;
  // The unsent results of a read or of a block status request.
  boost::container::small_vector<BufferChain, 1> slices;
};

// The requests of one connection, with their memory usage and statistics. After detach(), it owns
// itself until the device has ended all Operations.
class RequestTable {
 public:
  // Called at the end of the Operation at `offset`. `error` is null after a success.
  using ResultHandler = std::function<void(Request& request, uint64_t offset, const Error* error)>;

  RequestTable(std::shared_ptr<MemoryBudget> memory, std::shared_ptr<DiskState> disk,
               ResultHandler handle_result);

  // Ends the calls of the ResultHandler, and removes the requests without an Operation.
  static void detach(std::unique_ptr<RequestTable> table);

  Request& add_request(const RequestHeader& header, ReplyError error);
  void record_reply(const Request& request);
  void remove_request(Request& request);
  size_t get_request_count() const { return request_count_; }

  // Returns the Operation for the next slice of `request`.
  Operation start_operation(Request& request);

  // Whether the disk's share of the write memory permits another modification. A disk whose
  // modifications are stalled also has a share of the reserve, because the parser reaches the reads
  // of a connection only after the preceding payloads.
  bool admits_modification() const;
  Task<> wait_for_write_memory() const;

  size_t get_read_operation_count() const { return read_operation_count_; }
  uint64_t get_read_bytes() const { return read_bytes_; }
  void release_read_memory(Request& request);

 private:
  friend class Operation;

  void end_operation(Request& request, uint64_t offset, uint32_t length, bool generation,
                     const Error* error);
  RequestStatistics& get_statistics(Command command) const;

  std::shared_ptr<MemoryBudget> memory_;
  std::shared_ptr<DiskState> disk_;
  ResultHandler handle_result_;
  std::unique_ptr<RequestTable> detached_self_;
  size_t request_count_ = 0;
  size_t read_operation_count_ = 0;
  uint64_t read_bytes_ = 0;
  IntrusiveList<Request> unused_requests_;
  std::deque<Request> requests_;
};

}  // namespace caldera::nbd
