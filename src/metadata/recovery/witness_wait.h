#pragma once

#include "protocol/cluster_client.h"
#include "protocol/unwitnessed_changes.h"

namespace caldera {

// Returns once enough witnesses have stored `changes`. kRequestExpired: a rollback has lost one.
// After any other error, the caller may retry.
Task<Status> wait_until_changes_witnessed(ClusterClient& cluster, UnwitnessedChanges changes,
                                          RetryOptions retry = {});

}  // namespace caldera
