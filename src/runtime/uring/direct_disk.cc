#include "runtime/uring/direct_disk.h"

#include "base/counters.h"
#include "runtime/disk_buffer_pool.h"
#include "runtime/uring/blocking_call.h"
#include "runtime/uring/io_vector.h"
#include "runtime/wait.h"

namespace caldera::uring {

// Shared with the requests in flight, which may outlive the DirectDisk.
struct DiskState {
  Ring& ring;
  std::shared_ptr<DiskFile> file;
  Status write_status;  // Holds the first failure of a write or a sync.
};

namespace {

const Counter kBytesRead("disk_bytes_read");
const Counter kBytesWritten("disk_bytes_written");
const Counter kReads("disk_reads");
const Counter kWrites("disk_writes");
const Counter kDurableWrites("disk_durable_writes");  // A subset of disk_writes.
const Counter kSyncs("disk_syncs");

enum class RequestKind { kRead, kWrite, kDurableWrite, kSync };

// Continues after short transfers and records failures, whether or not a Task still awaits it.
class DiskRequest : public std::enable_shared_from_this<DiskRequest> {
 public:
  DiskRequest(std::shared_ptr<DiskState> disk, RequestKind kind, uint64_t offset,
              BufferChain buffers)
      : disk_(std::move(disk)), kind_(kind), offset_(offset), buffers_(std::move(buffers)) {}

  void submit_remainder() {
    fill_io_vectors(buffers_, vectors_);
    const int descriptor = disk_->file->get_descriptor();
    io_uring_sqe* entry = disk_->ring.allocate_entry();
    if (kind_ == RequestKind::kSync) {
      io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
    } else if (kind_ == RequestKind::kRead) {
      io_uring_prep_readv(entry, descriptor, vectors_.data(), vectors_.size(), offset_);
    } else {
      io_uring_prep_writev2(entry, descriptor, vectors_.data(), vectors_.size(), offset_,
                            kind_ == RequestKind::kDurableWrite ? RWF_DSYNC : 0);
    }
    disk_->ring.start_operation(entry, operation_, shared_from_this());
  }

  WaitQueue::Awaiter wait_for_completion() { return finished_.wait(); }

  // The kernel reports a flush failure only once, so it also fails the concurrent writes.
  const Status& get_status() const {
    return kind_ == RequestKind::kRead ? read_status_ : disk_->write_status;
  }

 private:
  void handle_completion(int result) {
    if (result > 0) {
      (kind_ == RequestKind::kRead ? kBytesRead : kBytesWritten).add(result);
      remove_transferred_bytes(buffers_, result);
      offset_ += result;
    }
    if (result == -EINTR || result == -EAGAIN || (result > 0 && !buffers_.empty())) {
      submit_remainder();
      return;
    }
    if (result < 0 || !buffers_.empty()) {
      record_failure(result < 0 ? -result : EIO);
    }
    finished_.notify_all();
  }

  void record_failure(int error_number) {
    Status& status = kind_ == RequestKind::kRead ? read_status_ : disk_->write_status;
    if (status) {
      status = make_system_error(error_number,
                                 fmt::format("{} disk {} at offset {}",
                                             kind_ == RequestKind::kRead ? "read from" : "write to",
                                             disk_->file->get_path().string(), offset_));
      // Callers retry after kNoSpace, but ENOSPC from thin storage fails the disk like any error.
      status.error().code = ErrorCode::kIo;
    }
  }

  std::shared_ptr<DiskState> disk_;
  RequestKind kind_;
  uint64_t offset_;
  BufferChain buffers_;
  boost::container::small_vector<iovec, 4> vectors_;
  Status read_status_;
  WaitQueue finished_;
  Ring::Operation operation_{[this](int result) { handle_completion(result); }};
};

Task<Status> execute_request(std::shared_ptr<DiskState> disk, RequestKind kind, uint64_t offset,
                             BufferChain buffers) {
  const bool has_work = kind == RequestKind::kSync || get_total_size(buffers) > 0;
  const auto request =
      std::make_shared<DiskRequest>(std::move(disk), kind, offset, std::move(buffers));
  if (request->get_status() && has_work) {
    request->submit_remainder();
    co_await request->wait_for_completion();
  }
  co_return request->get_status();
}

}  // namespace

DirectDisk::DirectDisk(Ring& ring, std::shared_ptr<DiskFile> file)
    : state_(new DiskState{ring, std::move(file)}) {}

uint64_t DirectDisk::get_size() const { return state_->file->get_size(); }

uint32_t DirectDisk::get_sector_size() const { return state_->file->get_sector_size(); }

Task<Result<Buffer>> DirectDisk::read(uint64_t offset, uint32_t length) {
  CO_RETURN_IF_ERROR(check_range(offset, length, get_sector_size()));
  Buffer buffer = allocate_disk_buffer(std::max<size_t>(length, kIoAlignment)).get_slice(0, length);
  kReads.add();
  CO_RETURN_IF_ERROR(co_await execute_request(state_, RequestKind::kRead, offset, {buffer}));
  co_return buffer;
}

Task<Status> DirectDisk::write(uint64_t offset, BufferChain data, Durability durability) {
  CO_RETURN_IF_ERROR(check_range(offset, get_total_size(data), kIoAlignment));
  for (const Buffer& buffer : data) {
    CALDERA_ASSERT(buffer.size() % kIoAlignment == 0 &&
                   reinterpret_cast<uintptr_t>(buffer.data()) % kIoAlignment == 0);
  }
  const bool is_durable = durability == Durability::kDurable;
  kWrites.add();
  kDurableWrites.add(is_durable ? 1 : 0);
  co_return co_await execute_request(state_,
                                     is_durable ? RequestKind::kDurableWrite : RequestKind::kWrite,
                                     offset, std::move(data));
}

Task<Status> DirectDisk::sync() {
  kSyncs.add();
  return execute_request(state_, RequestKind::kSync, 0, {});
}

Task<Status> DirectDisk::grow(uint64_t size) {
  Status status = co_await run_blocking_call<void>(
      state_->ring, [file = state_->file, size] { return file->grow_file(size); });
  // The failed flush of a growth may have lost earlier volatile writes.
  if (has_error(status, ErrorCode::kIo) && state_->write_status) {
    state_->write_status = status;
  }
  co_return status;
}

Status DirectDisk::check_range(uint64_t offset, uint64_t length, uint32_t alignment) const {
  const uint64_t size = get_size();
  if (offset > size || length > size - offset || (offset | length) % alignment != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid range on disk {}: offset={} length={} alignment={} disk_size={}",
                      state_->file->get_path().string(), offset, length, alignment, size);
  }
  return {};
}

}  // namespace caldera::uring
