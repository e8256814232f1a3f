#pragma once

#include <span>

#include "nbd/block_device.h"
#include "nbd/wire.h"
#include "runtime/network.h"

namespace caldera::nbd {

// Encodes the replies of the transmission phase and queues them on a Stream. Only READ and
// BLOCK_STATUS get structured replies, because the simple reply is shorter.
class ReplyWriter {
 public:
  ReplyWriter(Stream& stream, bool uses_structured_replies)
      : stream_(stream), uses_structured_replies_(uses_structured_replies) {}

  // Sends a reply without a payload.
  void send_status(const RequestHeader& request, ReplyError error);

  void send_data(const RequestHeader& request, BufferChain data);

  // Sends as many extents as `request` asks for, clipped to its range, in one chunk for each
  // context that has any.
  void send_extents(const RequestHeader& request, std::span<const AllocationExtent> allocation,
                    std::span<const DirtyExtent> dirty_bitmap);

 private:
  template <Record... Records>
  void send_records(const Records&... records);
  template <typename Extent>
  void send_context_extents(const RequestHeader& request, BigUint32 context_id,
                            std::span<const Extent> extents, bool is_last_chunk);

  Stream& stream_;
  bool uses_structured_replies_;

  // Headers are slices of one allocation, whose unused remainder this is.
  Buffer header_space_;
};

}  // namespace caldera::nbd
