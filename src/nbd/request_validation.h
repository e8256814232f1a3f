#pragma once

#include "nbd/block_device.h"
#include "nbd/wire.h"

namespace caldera::nbd {

// The optional parts of the protocol that a client has negotiated.
struct Extensions {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool has_dirty_bitmap_context = false;
  // A flush gets ReplyError::kRetry while BlockDevice::is_isolated(). While the server does not
  // read its input, it sends the reply to a flush with kHeartbeatCookie every kHangupCheckInterval.
  bool has_liveness_reports = false;
  // The client may send kCommandContinuation, and accepts kThrottledHeartbeatCookie.
  bool has_rate_limit_hints = false;
};

// Returns the error that the protocol assigns to `request`, or kNone if it may be executed.
ReplyError validate_request(const RequestHeader& request, const DeviceInfo& info,
                            Extensions extensions);

}  // namespace caldera::nbd
