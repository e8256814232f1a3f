// The operations of this module are shared by all operator interfaces.
//
// Each one validates all of its arguments first: kInvalidArgument, kNotFound, kAlreadyExists and
// kConflict name the offending argument and mean that nothing was changed, unless a concurrent
// operation interfered after the validation. Requests are batched for each shard, and take effect
// once however often they are retried. At the deadline an operation fails with kUnavailable, and
// its outcome is unknown.
#pragma once

#include <algorithm>

#include "protocol/cluster_client.h"

namespace caldera::management {

struct Context {
  ClusterClient& cluster;  // Must track storage nodes for check_cluster().
  Instant deadline;

  RetryOptions get_retry_options() const { return {.deadline = deadline}; }
};

// For an operation whose duration grows with the size of a volume: each of its steps gets the
// timeout that a Context had left.
class RenewableContext {
 public:
  explicit RenewableContext(Context context)
      : cluster_(context.cluster), timeout_(context.deadline - get_time()) {}

  Context renew() const {
    const Instant now = get_time();
    return {cluster_, now + std::min(timeout_, Instant::max() - now)};
  }

 private:
  ClusterClient& cluster_;
  Duration timeout_;
};

}  // namespace caldera::management
