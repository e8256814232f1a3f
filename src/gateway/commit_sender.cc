#include "gateway/commit_sender.h"

#include <algorithm>

#include "chunk/fragment_verification.h"
#include "gateway/shard_session.h"
#include "gateway/write_verification.h"

namespace caldera {
namespace {

// Longer than a change of the shard's leader, which a verification would prolong.
constexpr Duration kVerificationInterval = 4s;
// Every small write has a segment, so an overload must not cause its verification. This is still
// shorter than the delay before the repair of a down node.
constexpr Duration kSegmentVerificationDelay = 20s;
// The other commits of the session wait for a verification.
constexpr Duration kVerificationTimeout = 2s;
constexpr Duration kMaxAttemptTimeout = 8s;

Instant get_verification_time(const WriteGroup& group) {
  return group.store_time + group.store_duration +
         (group.chunk ? kVerificationInterval : kSegmentVerificationDelay);
}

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

Task<Status> verify_segments(ClusterClient& cluster, std::span<const WriteGroup> groups) {
  std::vector<Location> locations;
  for (const WriteGroup& group : groups) {
    if (group.segment && get_time() >= get_verification_time(group)) {
      locations.push_back(
          {.entry = {.object_offset = group.segment_offset, .block_count = group.entry_count},
           .shard = group.lease->session->get_session().get_shard(),
           .segment = std::make_shared<Segment>(
               Segment{.id = group.segment->id, .placement = *group.segment->placement})});
    }
  }
  std::vector<Task<bool>> verifications;
  verifications.reserve(locations.size());
  for (const Location& location : locations) {
    verifications.push_back(has_all_fragments(cluster, location, kVerificationTimeout));
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(verifications));
  co_return std::ranges::count(results, false) == 0
      ? Status()
      : make_error(ErrorCode::kUnavailable, "an uncommitted segment has lost a fragment");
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
    CO_RETURN_IF_ERROR(co_await verify_segments(cluster, groups));
    options.attempt_timeout = std::min(2 * options.attempt_timeout, kMaxAttemptTimeout);
    options.deadline = get_time() + std::max(kVerificationInterval, options.attempt_timeout);
  }
}

}  // namespace

Task<Result<CommitResults>> send_commit(ClusterClient& cluster, std::string_view request,
                                        std::span<const WriteGroup> groups, RetryOptions options) {
  for (const WriteGroup& group : groups) {
    if (group.chunk || group.segment) {
      options.deadline = std::min(options.deadline, get_verification_time(group));
    }
  }
  return options.deadline == Instant::max()
             ? cluster.commit(request, options)
             : send_with_verification(cluster, request, groups, options);
}

}  // namespace caldera
