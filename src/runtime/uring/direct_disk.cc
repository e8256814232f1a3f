#include "runtime/uring/direct_disk.h"

#include <vector>

#include "base/counters.h"
#include "base/object_pool.h"
#include "runtime/uring/blocking_call.h"
#include "runtime/uring/io_vector.h"

namespace caldera::uring {
namespace {

const Counter kBytesRead("disk_bytes_read");
const Counter kBytesWritten("disk_bytes_written");
const Counter kReads("disk_reads");
const Counter kWrites("disk_writes");
const Counter kDurableWrites("disk_durable_writes");  // A subset of disk_writes.
const Counter kSyncs("disk_syncs");

// A reusable slot. It continues after short transfers and records failures, whether or not its
// DiskCompletion still exists.
class DiskRequest {
 public:
  explicit DiskRequest(DiskState& disk) : disk_(disk) {}

  void start_transfer(Disk::Command command, uint64_t offset, BufferChain buffers,
                      DiskCompletion& completion) {
    command_ = command;
    offset_ = offset;
    buffers_ = std::move(buffers);
    link_.attach_completion(completion);
    submit_remainder();
  }

 private:
  void submit_remainder();
  void handle_completion(int result);
  Status make_failure(int error_number) const;

  DiskState& disk_;
  Disk::Command command_ = Disk::Command::kRead;
  uint64_t offset_ = 0;
  BufferChain buffers_;
  std::vector<iovec> vectors_;
  DiskCompletion::Link link_;
  Ring::Operation operation_{[this](int result) { handle_completion(result); }};
};

}  // namespace

// Shared with the requests in flight, which may outlive the DirectDisk.
struct DiskState : std::enable_shared_from_this<DiskState> {
  DiskState(Ring& disk_ring, std::shared_ptr<DiskFile> disk_file)
      : ring(disk_ring), file(std::move(disk_file)) {}

  Ring& ring;
  std::shared_ptr<DiskFile> file;
  Status write_status;  // Holds the first failure of a write or a sync.
  ObjectPool<DiskRequest> requests;
};

void DiskRequest::submit_remainder() {
  const int descriptor = disk_.file->get_descriptor();
  const bool is_read = command_ == Disk::Command::kRead;
  io_uring_sqe* entry = disk_.ring.allocate_entry();
  if (command_ == Disk::Command::kSync) {
    io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  } else if (buffers_.size() == 1) {
    io_uring_prep_rw(is_read ? IORING_OP_READ : IORING_OP_WRITE, entry, descriptor,
                     buffers_[0].data(), buffers_[0].size(), offset_);
  } else {
    fill_io_vectors(buffers_, vectors_);
    io_uring_prep_rw(is_read ? IORING_OP_READV : IORING_OP_WRITEV, entry, descriptor,
                     vectors_.data(), vectors_.size(), offset_);
  }
  if (command_ == Disk::Command::kDurableWrite) {
    entry->rw_flags = RWF_DSYNC;
  }
  disk_.ring.start_operation(entry, operation_, disk_.shared_from_this());
}

void DiskRequest::handle_completion(int result) {
  const bool is_read = command_ == Disk::Command::kRead;
  if (result > 0) {
    (is_read ? kBytesRead : kBytesWritten).add(result);
    remove_transferred_bytes(buffers_, result);
    offset_ += result;
  }
  if (result == -EINTR || result == -EAGAIN || (result > 0 && !buffers_.empty())) {
    submit_remainder();
    return;
  }
  // The kernel reports a flush failure only once, so it also fails the concurrent writes.
  Status read_status;
  Status& status = is_read ? read_status : disk_.write_status;
  if (status && (result < 0 || !buffers_.empty())) {
    status = make_failure(result < 0 ? -result : EIO);
  }
  buffers_.clear();
  link_.finish_request(status);
  disk_.requests.release_object(*this);
}

Status DiskRequest::make_failure(int error_number) const {
  Status status = make_system_error(
      error_number, fmt::format("{} disk {} at offset {}",
                                command_ == Disk::Command::kRead ? "read from" : "write to",
                                disk_.file->get_path().string(), offset_));
  // Callers retry after kNoSpace, but ENOSPC from thin storage fails the disk like any error.
  status.error().code = ErrorCode::kIo;
  return status;
}

DirectDisk::DirectDisk(Ring& ring, std::shared_ptr<DiskFile> file)
    : state_(std::make_shared<DiskState>(ring, std::move(file))) {}

uint64_t DirectDisk::get_size() const { return state_->file->get_size(); }

uint32_t DirectDisk::get_sector_size() const { return state_->file->get_sector_size(); }

void DirectDisk::start_request(Command command, uint64_t offset, BufferChain buffers,
                               DiskCompletion& completion) {
  const bool is_read = command == Command::kRead;
  const uint32_t alignment = is_read ? get_sector_size() : kIoAlignment;
  const size_t length = get_total_size(buffers);
  Status status = check_range(offset, length, alignment);
  if (status && !is_read) {
    status = state_->write_status;
  }
  if (!status || (length == 0 && command != Command::kSync)) {
    completion.complete_request(status);
    return;
  }
  for (const Buffer& buffer : buffers) {
    CALDERA_ASSERT((buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % alignment == 0);
  }
  if (command == Command::kSync) {
    kSyncs.add();
  } else {
    (is_read ? kReads : kWrites).add();
  }
  if (command == Command::kDurableWrite) {
    kDurableWrites.add();
  }
  state_->requests.acquire_object(*state_).start_transfer(command, offset, std::move(buffers),
                                                          completion);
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
