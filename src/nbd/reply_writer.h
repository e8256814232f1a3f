#pragma once

#include <span>

#include "nbd/block_device.h"
#include "nbd/wire.h"
#include "runtime/network.h"

namespace caldera::nbd {

// Encodes the replies of the transmission phase and queues them on a Stream. Only READ and
// BLOCK_STATUS get structured replies, each in a single chunk: the simple reply is shorter.
class ReplyWriter {
 public:
  ReplyWriter(Stream& stream, bool uses_structured_replies)
      : stream_(stream), uses_structured_replies_(uses_structured_replies) {}

  // Sends a reply without a payload.
  void send_status(const RequestHeader& request, ReplyError error);

  void send_data(const RequestHeader& request, BufferChain data);

  // Sends as many of `extents` as `request` asks for, clipped to its range.
  void send_extents(const RequestHeader& request, std::span<const AllocationExtent> extents);

 private:
  template <Record... Records>
  void send_records(const Records&... records);

  Stream& stream_;
  bool uses_structured_replies_;

  // Headers are slices of one allocation, whose unused remainder this is.
  Buffer header_space_;
};

}  // namespace caldera::nbd
