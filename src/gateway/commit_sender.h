#pragma once

#include <span>
#include <string_view>

#include "gateway/block_write.h"
#include "protocol/commit_message.h"

namespace caldera {

// Sends `request`, the commit of `groups`, as ClusterClient::commit() does without a deadline.
// Repair does not see the objects of `groups`, so this verifies them while the shard does not
// answer. It fails with kUnavailable if one has lost a fragment.
Task<Result<CommitResults>> send_commit(ClusterClient& cluster, std::string_view request,
                                        std::span<const WriteGroup> groups, RetryOptions options);

}  // namespace caldera
