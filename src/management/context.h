// The operations of this module are shared by all operator interfaces.
//
// Each one validates all of its arguments first: kInvalidArgument, kNotFound, kAlreadyExists and
// kConflict name the offending argument and mean that nothing was changed, unless a concurrent
// operation interfered after the validation. Requests are batched for each shard, and take effect
// once however often they are retried. At the deadline an operation fails with kUnavailable, and
// its outcome is unknown.
#pragma once

#include "protocol/cluster_client.h"

namespace caldera::management {

struct Context {
  ClusterClient& cluster;  // Must track storage nodes for check_cluster().
  Instant deadline;

  RetryOptions get_retry_options() const { return {.deadline = deadline}; }
};

}  // namespace caldera::management
