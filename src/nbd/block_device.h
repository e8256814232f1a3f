// The interface between the NBD protocol and the disk that it serves.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace caldera::nbd {

struct DeviceInfo {
  std::string description;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool allows_multiple_connections = false;
};

struct AllocationExtent {
  uint64_t length = 0;
  bool is_allocated = false;  // If false, the extent reads as zeros.
};

struct DirtyExtent {
  uint64_t length = 0;
  bool is_dirty = false;
};

// One connection's access to a disk. The server checks bounds and the read-only flag first, and
// passes ranges of any alignment with a nonzero length. It starts operations in the order of their
// arrival, and cancels them when the connection ends.
//
// A modification is durable when it returns, so there is no flush. kFenced and kPermissionDenied
// become EPERM, kNoSpace becomes ENOSPC, and other errors become EIO, except for kUnavailable: the
// server then closes the connection without a reply, because the outcome is unknown. It does the
// same for kConflict, which means that another server has taken over the disk.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  virtual const DeviceInfo& get_info() const = 0;

  // Called before the first request. A device that only answers a negotiation gets no call.
  virtual void begin_transmission() {}

  // Called when the client has sent DISC.
  virtual void record_disconnect() {}

  // Counts a request with `payload_size` bytes against the disk's rate limits, and returns how long
  // it must wait. The server does not read from the connection in the meantime.
  virtual Duration admit_request(uint32_t /*payload_size*/) { return {}; }

  // Waits for a positive `delay` from admit_request(), which a change of the limits replaces.
  virtual Task<> wait_for_admission(uint32_t /*payload_size*/, Duration /*delay*/) { co_return; }

  virtual Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) = 0;

  // `data` is an allocation of its own, which the device may keep.
  virtual Task<Status> write(uint64_t offset, Buffer data) = 0;

  // Serves both TRIM and WRITE_ZEROES.
  virtual Task<Status> write_zeroes(uint64_t offset, uint64_t length) = 0;

  // Returns consecutive extents that start at `offset` and cover at least one byte of the range.
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset,
                                                                     uint64_t length) = 0;

  // Selects the bitmap that get_dirty_extents() reads.
  virtual Task<Status> open_dirty_bitmap(std::string name) {
    co_return make_error(ErrorCode::kNotFound, "dirty bitmap {:?} does not exist", name);
  }

  // Returns extents as get_allocation() does.
  virtual Task<Result<std::vector<DirtyExtent>>> get_dirty_extents(uint64_t /*offset*/,
                                                                   uint64_t /*length*/) {
    co_return make_error(ErrorCode::kUnsupported, "no dirty bitmap is open");
  }
};

}  // namespace caldera::nbd
