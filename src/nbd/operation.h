#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace caldera::nbd {

// The server divides a longer read or write into Operations, at multiples of 4 KiB.
inline constexpr uint32_t kMaxOperationSize = kMiB;

struct Request;

// A device's obligation to answer a request, or a slice of one. It holds the request's share of the
// memory budget, and may outlive the connection and the BlockDevice: its result is then discarded.
//
// Each of complete(), complete_read() and fail() ends it and makes it empty. Call one of them on
// the connection's thread, inline or later. They never call into the device. Destroying an
// Operation that is not empty closes the connection.
class Operation {
 public:
  Operation() = default;
  Operation(Request& request, uint64_t offset, uint32_t length, bool generation)
      : request_(&request), offset_(offset), length_(length), generation_(generation) {}
  Operation(Operation&& other) noexcept
      : request_(std::exchange(other.request_, nullptr)),
        offset_(other.offset_),
        length_(other.length_),
        generation_(other.generation_) {}
  Operation& operator=(Operation other) noexcept {
    std::swap(request_, other.request_);
    std::swap(offset_, other.offset_);
    std::swap(length_, other.length_);
    std::swap(generation_, other.generation_);
    return *this;
  }
  ~Operation() {
    if (!empty()) {
      fail({ErrorCode::kUnavailable, "the device cancelled an operation"});
    }
  }

  bool empty() const { return request_ == nullptr; }
  bool is_read() const;
  uint64_t get_cookie() const;

  // The range in bytes. It lies within the device, is not empty, and has any alignment.
  uint64_t get_offset() const { return offset_; }
  uint32_t get_length() const { return length_; }

  // Whether another slice of the same request follows, and does not wait for the end of this one.
  bool has_successor() const;

  // Whether another slice of the same request precedes it.
  bool is_continuation() const;

  // Loads the state that its end modifies into the CPU cache.
  void prefetch_request() const;

  // Records that the request's slices wait for the window of the BulkScheduler.
  void mark_as_paced();

  // Ends a modification, which is durable if `status` is a success.
  void complete(const Status& status = {});

  // Ends a read. The result is the get_length() bytes that follow the first `skipped_size` bytes of
  // `buffers`. The elements are moved from, and their bytes must not be modified while shared.
  void complete_read(std::span<Buffer> buffers, size_t skipped_size = 0);

  // kFenced and kPermissionDenied become EPERM, kNoSpace becomes ENOSPC, and other errors become
  // EIO, except for kUnavailable: the server then closes the connection without a reply, because
  // the outcome is unknown. It does the same for kConflict: another server has taken over the disk.
  void fail(const Error& error);

 private:
  void finish(const Error* error);

  Request* request_ = nullptr;
  uint64_t offset_ = 0;
  uint32_t length_ = 0;
  bool generation_ = false;  // See RequestStatistics.
};

}  // namespace caldera::nbd
