// The interface between the NBD protocol and the disk that it serves.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "nbd/disk_state.h"
#include "nbd/handshake.h"
#include "nbd/operation.h"
#include "nbd/route.h"
#include "nbd/wire.h"
#include "runtime/task.h"

namespace caldera::nbd {

struct DeviceInfo {
  std::string description;
  std::string serial;  // May be empty.
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  bool allows_multiple_connections = false;
  bool has_durable_fences = false;  // If not, the client must remember that it was fenced.
  std::shared_ptr<DiskState> disk = std::make_shared<DiskState>();  // Devices of a disk share it.
};

struct AllocationExtent {
  uint64_t length = 0;
  bool is_allocated = false;  // If false, the extent reads as zeros.
};

struct DirtyExtent {
  uint64_t length = 0;
  bool is_dirty = false;
};

// Succeeds once the client has shown that its connection was open at some time during the call.
using LivenessCheck = std::function<Task<Status>()>;

// One connection's access to a disk. The server checks bounds and the read-only flag first, and
// passes ranges of any alignment with a nonzero length. A modification is durable when it
// completes, so there is no flush.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;

  virtual const DeviceInfo& get_info() const = 0;

  // Absent if no other server can serve the disk. The server fills in Route::forwarder.
  virtual std::optional<Route> get_route() const { return std::nullopt; }

  // Called before the reply that ends the negotiation, but not for INFO.
  virtual Task<Status> begin_transmission(const Handshake& /*handshake*/) { co_return Status(); }

  // Declares which instance of its client uses this connection.
  virtual Task<Status> identify_instance(uint64_t /*instance_id*/) {
    co_return make_error(ErrorCode::kUnsupported, "the device has no owner");
  }

  // Declares that the identified instance has opened the disk, and will be released.
  virtual Task<Status> register_instance() {
    co_return make_error(ErrorCode::kUnsupported, "the device has no owner");
  }

  // Declares that an instance of this connection's client has ended. A success is durable.
  // `is_registered`: its relay calls register_instance() for each guest.
  virtual Task<Status> release_ownership(uint64_t /*instance_id*/, bool /*is_registered*/) {
    co_return make_error(ErrorCode::kUnsupported, "the device has no owner");
  }

  // Whether a modification that has arrived must wait for acquire_ownership(). It takes no memory
  // of the disk meanwhile. start_write() follows even after an error, and then fails.
  // `has_data` is false if only ACQUIRE requests wait.
  virtual bool must_acquire_ownership() const { return false; }
  virtual Task<Status> acquire_ownership(bool /*has_data*/, LivenessCheck /*check_liveness*/) {
    co_return make_error(ErrorCode::kUnsupported, "the device has no owner");
  }

  // Orders the started modifications of connection `predecessor_id` before those of this one, and
  // refuses its later ones. 0 names no connection. Returns the identifier of this connection.
  virtual Result<uint64_t> fence_predecessor(uint64_t /*predecessor_id*/) {
    return make_error(ErrorCode::kUnsupported, "the device does not identify connections");
  }

  // Declares that the cookie of each modification on this connection is part of a WriteId, which
  // applies only once. Returns its sender: `sender_id`, or a new identifier if that is 0.
  virtual Result<uint64_t> register_sender(uint64_t /*sender_id*/) {
    return make_error(ErrorCode::kUnsupported, "the device does not identify modifications");
  }

  // Returns a version that precedes the records of all modifications that are not yet sent.
  // `base_version` is such a result for those that this connection resends, or UINT64_MAX.
  virtual Result<uint64_t> exchange_base_version(uint64_t /*base_version*/) {
    return make_error(ErrorCode::kUnsupported, "the device does not identify modifications");
  }

  // Raises DeviceInfo::size_bytes if the disk has grown, and returns it.
  virtual Result<uint64_t> refresh_size() {
    return make_error(ErrorCode::kUnsupported, "the device has a fixed size");
  }

  // Called when the client has sent DISC, once no further modification of it can start.
  virtual void record_disconnect() {}

  // Resumes once the effect of record_disconnect() is durable.
  virtual Task<> wait_for_release() { co_return; }

  // Called when the peer has closed the connection without DISC. `is_graceful`: its end of output
  // has been observed before any reset.
  virtual void record_hangup(bool /*is_graceful*/) {}

  // Polled while the server does not read the connection, so that a close can be behind unread
  // data. If it returns true, the server sends a byte, which a closed socket answers with a reset.
  virtual bool begin_probe() { return false; }

  // Whether this server cannot serve the disk at present, although another one may.
  virtual bool is_isolated() const { return false; }

  // Counts a request with `payload_size` bytes against the disk's rate limits, and returns how long
  // it must wait. The server does not read from the connection in the meantime. For a continuation
  // of an earlier request, only the bytes count.
  virtual Duration admit_request(uint32_t /*payload_size*/, bool /*is_continuation*/) { return {}; }

  // Waits for a positive `delay` from admit_request(), which a change of the limits replaces.
  virtual Task<> wait_for_admission(uint32_t /*payload_size*/, bool /*is_continuation*/,
                                    Duration /*delay*/) {
    co_return;
  }

  virtual void start_read(Operation operation) = 0;

  // Returns the destination of the next `size` bytes of a write's payload.
  virtual Buffer allocate_payload(uint32_t size) { return Buffer::allocate(size); }

  // `data` is a result of allocate_payload(). It is empty for TRIM and WRITE_ZEROES.
  virtual void start_write(Operation operation, Buffer data) = 0;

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
