#include "nbd/request_table.h"

#include "base/prefetch.h"
#include "base/request_counters.h"
#include "nbd/block_status.h"
#include "nbd/bulk_scheduler.h"

namespace caldera::nbd {
namespace {

constexpr uint64_t kMaxPendingWriteBytes = kMaxPayloadSize;
// A disk is stalled once none of its writes, or none of its discards, has ended for this long.
constexpr Duration kMinStallDuration = 1s;

const RequestCounters kReads("nbd_read");
const RequestCounters kWrites("nbd_write");
const RequestCounters kZeroWrites("nbd_zero");

// The minimum also bounds the number of modifications.
uint32_t get_modification_size(Command command, uint32_t length) {
  return std::max(command == Command::kWrite ? length : 0, kPreferredBlockSize);
}

}  // namespace

uint32_t Request::get_slice_length() const {
  const uint32_t remaining_length = length - started_length;
  return has_payload() && remaining_length > kMaxOperationSize
             ? kMaxOperationSize - (offset + started_length) % kPreferredBlockSize
             : remaining_length;
}

BufferChain& Request::get_slice(uint64_t slice_offset) {
  return slices.at((slice_offset - round_down(offset, kPreferredBlockSize)) / kMaxOperationSize);
}

RequestTable::RequestTable(std::shared_ptr<MemoryBudget> memory, std::shared_ptr<DiskState> disk,
                           ResultHandler handle_result)
    : memory_(std::move(memory)),
      disk_(std::move(disk)),
      handle_result_(std::move(handle_result)) {}

void RequestTable::detach(std::unique_ptr<RequestTable> table) {
  for (Request& request : table->requests_) {
    if (request.is_used && request.operation_count == 0) {
      table->remove_request(request);
    }
  }
  if (table->request_count_ > 0) {
    table->detached_self_.swap(table);
  }
}

Request& RequestTable::add_request(const RequestHeader& header, ReplyError error) {
  Request& request =
      unused_requests_.empty() ? requests_.emplace_back(*this) : unused_requests_.front();
  request.is_used = true;
  request.unlink();
  if (!unused_requests_.empty()) {
    prefetch_object(unused_requests_.front());
  }
  request.cookie = header.cookie;
  request.offset = header.offset;
  request.length = header.length;
  request.command = header.get_command();
  request.flags = header.flags;
  request.started_length = 0;
  request.error = error;
  request.may_be_applied = request.is_fenced = request.is_paced = false;
  request.start_time = Instant::max();
  ++request_count_;
  return request;
}

void RequestTable::record_reply(const Request& request) {
  const Command command = request.command;
  if (command != Command::kBlockStatus && request.start_time != Instant::max()) {
    const Duration duration = get_cached_time() - request.start_time;
    get_statistics(command).record_request(request.length, duration);
    const RequestCounters& modifications = command == Command::kWrite ? kWrites : kZeroWrites;
    (command == Command::kRead ? kReads : modifications)
        .add(duration, request.length, request.error == ReplyError::kNone);
  }
}

void RequestTable::remove_request(Request& request) {
  CALDERA_ASSERT(request.is_used && request.operation_count == 0);
  release_read_memory(request);
  request.slices.clear();
  request.is_used = false;
  request.unlink();
  unused_requests_.push_front(request);
  --request_count_;
}

Operation RequestTable::start_operation(Request& request) {
  const uint32_t length = request.get_slice_length();
  CALDERA_ASSERT(length > 0);
  if (is_modification(request.command)) {
    const uint32_t size = get_modification_size(request.command, length);
    disk_->pending_write_bytes += size;
    memory_->writes.add_usage(size);
  } else {
    const uint32_t size = request.command == Command::kRead ? length : kMaxBlockStatusReplySize;
    request.read_bytes += size;
    read_bytes_ += size;
    memory_->reads.add_usage(size);
    request.slices.emplace_back();
    ++read_operation_count_;
  }
  const bool is_queue_deep = request.command == Command::kRead
                                 ? read_operation_count_ > kMinBulkReadDepth
                                 : request_count_ > kMinBulkWriteDepth;
  request.is_bulk = request.has_payload() && (request.length >= kMinBulkSize || is_queue_deep);
  const Instant now = get_cached_time();
  const bool generation = get_statistics(request.command).record_operation_start(now);
  request.start_time = std::min(request.start_time, now);
  ++request.operation_count;
  const uint64_t offset = request.offset + request.started_length;
  request.started_length += length;
  return {request, offset, length, generation};
}

bool RequestTable::admits_modification() const {
  const uint64_t held_bytes = disk_->pending_write_bytes;
  const auto is_stalled = [](const RequestStatistics& statistics) {
    return statistics.get_stall_duration(get_cached_time()) >= kMinStallDuration;
  };
  if (held_bytes < kMaxPendingWriteBytes && memory_->writes.admits_holder(held_bytes)) {
    return true;
  }
  return held_bytes < std::max(kMaxPendingWriteBytes, disk_->max_stalled_write_bytes) &&
         (is_stalled(disk_->writes) || is_stalled(disk_->discards)) &&
         memory_->writes.admits_stalled_holder(held_bytes);
}

// Each notification admits one slice of every waiting connection, so that none starves.
Task<> RequestTable::wait_for_write_memory() const {
  Instant deadline;
  do {
    deadline = get_time() + kMinStallDuration;
    co_await disk_->write_memory_released.wait_until(deadline);
  } while (get_time() >= deadline && !admits_modification());
}

void RequestTable::release_read_memory(Request& request) {
  read_bytes_ -= request.read_bytes;
  memory_->reads.remove_usage(std::exchange(request.read_bytes, 0));
}

void RequestTable::end_operation(Request& request, uint64_t offset, uint32_t length,
                                 bool generation, const Error* error) {
  CALDERA_ASSERT(request.operation_count > 0);
  --request.operation_count;
  get_statistics(request.command).record_operation_end(get_cached_time(), generation);
  if (is_modification(request.command)) {
    const uint32_t size = get_modification_size(request.command, length);
    disk_->pending_write_bytes -= size;
    memory_->writes.remove_usage(size);
    if (admits_modification()) {
      disk_->write_memory_released.notify_all();
    }
  } else {
    --read_operation_count_;
  }
  if (!detached_self_) {
    handle_result_(request, offset, error);
  } else if (request.operation_count == 0) {
    remove_request(request);
    if (request_count_ == 0) {
      const std::unique_ptr<RequestTable> self = std::move(detached_self_);
    }
  }
}

RequestStatistics& RequestTable::get_statistics(Command command) const {
  if (command == Command::kWrite) {
    return disk_->writes;
  }
  return is_modification(command) ? disk_->discards : disk_->reads;
}

bool Operation::has_successor() const {
  return !empty() && !request_->is_paced && offset_ + length_ < request_->offset + request_->length;
}

bool Operation::is_continuation() const { return offset_ != request_->offset; }

void Operation::prefetch_request() const {
  if (!empty()) {
    prefetch_object(*request_);
  }
}

void Operation::mark_as_paced() { request_->is_paced = true; }

bool Operation::is_read() const { return request_->command == Command::kRead; }

uint64_t Operation::get_cookie() const { return request_->cookie; }

void Operation::complete(const Status& status) {
  CALDERA_ASSERT(!empty() && (request_->command != Command::kRead || !status));
  finish(status ? nullptr : &status.error());
}

void Operation::complete_read(std::span<Buffer> buffers, size_t skipped_size) {
  CALDERA_ASSERT(!empty() && request_->command == Command::kRead);
  BufferChain& result = request_->get_slice(offset_);
  result.reserve(buffers.size());
  size_t missing_size = length_;
  for (Buffer& buffer : buffers) {
    const size_t offset = std::min(skipped_size, buffer.size());
    const size_t size = std::min(missing_size, buffer.size() - offset);
    skipped_size -= offset;
    missing_size -= size;
    result.push_back(size == buffer.size() ? std::move(buffer) : buffer.get_slice(offset, size));
  }
  CALDERA_ASSERT(missing_size == 0);
  finish(nullptr);
}

void Operation::fail(const Error& error) {
  CALDERA_ASSERT(!empty());
  finish(&error);
}

void Operation::finish(const Error* error) {
  Request& request = *std::exchange(request_, nullptr);
  request.table.end_operation(request, offset_, length_, generation_, error);
}

}  // namespace caldera::nbd
