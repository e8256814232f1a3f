#include "gateway/commit_sender.h"

#include <algorithm>

#include "gateway/shard_session.h"
#include "gateway/write_verification.h"

namespace caldera {
namespace {

// The other commits of the session wait for a verification.
constexpr Duration kVerificationTimeout = 2s;

Task<bool> is_group_intact(ClusterClient& cluster, const WriteGroup& group) {
  const Location location = make_group_location(group);
  co_return co_await has_all_fragments(cluster, location,
                                       kVerificationTimeout + 2 * group.store_duration);
}

Task<Status> verify_groups(ClusterClient& cluster, std::span<const WriteGroup> groups) {
  std::vector<Task<bool>> verifications;
  for (const WriteGroup& group : groups) {
    if (group.segment || group.chunk) {
      verifications.push_back(is_group_intact(cluster, group));
    }
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(verifications));
  co_return std::ranges::count(results, false) == 0
      ? Status()
      : make_error(ErrorCode::kUnavailable, "an uncommitted object has lost a fragment");
}

}  // namespace

Location make_group_location(const WriteGroup& group) {
  Location location{
      .entry = {.object_offset = group.segment_offset, .block_count = group.entry_count},
      .shard = group.lease->session->get_session().get_shard()};
  if (group.chunk) {
    location.chunk = std::make_shared<Chunk>(group.chunk->chunk);
  } else {
    location.segment = std::make_shared<Segment>(
        Segment{.id = group.segment->id, .placement = *group.segment->placement});
  }
  return location;
}

Task<Result<CommitResults>> send_commit(ClusterClient& cluster, std::string_view request,
                                        std::span<const WriteGroup> groups, RetryOptions options) {
  Result<CommitResults> results = co_await cluster.commit(request, options);
  while (has_error(results, ErrorCode::kBusy) && !results.error().detail.empty()) {
    CO_RETURN_IF_ERROR(co_await verify_groups(cluster, groups));
    const std::string verified_request = add_challenge(request, results.error().detail);
    results = co_await cluster.commit(verified_request, options);
  }
  co_return results;
}

}  // namespace caldera
