#include "nbd/continuation_tracker.h"

#include <algorithm>

#include "nbd/operation.h"

namespace caldera::nbd {
namespace {

// A request of exactly one full slice is never continued, so the oldest entries are evicted.
constexpr size_t kMaxSlicedRequestCount = 128;

}  // namespace

bool ContinuationTracker::record_request(const RequestHeader& header) {
  SlicedRequest request{header.get_command(), header.offset, header.offset + header.length};
  bool is_continuation = false;
  if ((header.flags & kCommandContinuation) != 0) {
    const auto previous = std::ranges::find_if(requests_, [&](const SlicedRequest& other) {
      return other.command == request.command && other.end == request.offset &&
             request.end - other.offset <= kMaxPayloadSize;
    });
    if (previous != requests_.end()) {
      is_continuation = true;
      request.offset = previous->offset;
      requests_.erase(previous);
    }
  }
  if (header.length > kMaxOperationSize - kPreferredBlockSize) {
    if (requests_.size() == kMaxSlicedRequestCount) {
      requests_.erase(requests_.begin());
    }
    requests_.push_back(request);
  }
  return is_continuation;
}

}  // namespace caldera::nbd
