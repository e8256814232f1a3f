// Recognizes the further slices of a request that a relay has divided.
#pragma once

#include <vector>

#include "nbd/wire.h"

namespace caldera::nbd {

// Any client can set kCommandContinuation, so it counts only for the range that directly follows a
// full slice, and only up to the size of one request.
class ContinuationTracker {
 public:
  // `header` is a valid read or write. Returns whether it continues an earlier request.
  bool record_request(const RequestHeader& header);

 private:
  struct SlicedRequest {
    Command command;
    uint64_t offset;
    uint64_t end;
  };

  std::vector<SlicedRequest> requests_;  // Oldest first.
};

}  // namespace caldera::nbd
