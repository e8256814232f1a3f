#include "gateway/commit_sender.h"

#include <algorithm>

#include "chunk/fragment_verification.h"
#include "gateway/shard_session.h"

namespace caldera {
namespace {

// Longer than a change of the shard's leader, which a verification would prolong.
constexpr Duration kVerificationInterval = 4s;
// The other commits of the session wait for a verification.
constexpr Duration kVerificationTimeout = 2s;
constexpr Duration kMaxAttemptTimeout = 8s;

Task<Status> verify_chunks(ClusterClient& cluster, std::span<const WriteGroup> groups) {
  std::vector<NewFragments> chunks;
  for (const WriteGroup& group : groups) {
    if (group.chunk) {
      chunks.push_back({group.chunk->chunk});
    }
  }
  const ShardId shard = groups.front().lease->session->get_session().get_shard();
  const std::optional<Status> status = co_await run_until_deadline(
      verify_fragments(cluster, shard, std::move(chunks)), get_time() + kVerificationTimeout);
  co_return status.value_or(
      make_error(ErrorCode::kUnavailable, "the verification of uncommitted chunks timed out"));
}

Task<Result<CommitResults>> send_with_verification(ClusterClient& cluster, std::string_view request,
                                                   std::span<const WriteGroup> groups,
                                                   RetryOptions options) {
  while (true) {
    if (get_time() < options.deadline) {
      Result<CommitResults> results = co_await cluster.commit(request, options);
      if (!has_error(results, ErrorCode::kUnavailable)) {
        co_return results;
      }
    }
    CO_RETURN_IF_ERROR(co_await verify_chunks(cluster, groups));
    options.attempt_timeout = std::min(2 * options.attempt_timeout, kMaxAttemptTimeout);
    options.deadline = get_time() + std::max(kVerificationInterval, options.attempt_timeout);
  }
}

}  // namespace

Task<Result<CommitResults>> send_commit(ClusterClient& cluster, std::string_view request,
                                        std::span<const WriteGroup> groups, RetryOptions options) {
  for (const WriteGroup& group : groups) {
    if (group.chunk) {
      options.deadline = std::min(options.deadline,
                                  group.store_time + group.store_duration + kVerificationInterval);
    }
  }
  return options.deadline == Instant::max()
             ? cluster.commit(request, options)
             : send_with_verification(cluster, request, groups, options);
}

}  // namespace caldera
