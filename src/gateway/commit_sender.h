#pragma once

#include <span>
#include <string_view>

#include "gateway/block_write.h"
#include "protocol/commit_message.h"

namespace caldera {

// Returns the segment or the chunk of `group`, which must have one, for has_all_fragments().
Location make_group_location(const WriteGroup& group);

// Sends `request`, the commit of `groups`, as ClusterClient::commit() does without a deadline.
// It answers the leader's challenges, and fails with kUnavailable if an object has lost a fragment.
Task<Result<CommitResults>> send_commit(ClusterClient& cluster, std::string_view request,
                                        std::span<const WriteGroup> groups, RetryOptions options);

}  // namespace caldera
