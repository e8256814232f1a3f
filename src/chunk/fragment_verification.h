// Repair, reconciliation and the status see a fragment only once a map references it. Until then
// its writer must notice a loss, or an edit would replace intact data with a degraded copy.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/new_fragments.h"
#include "protocol/session.h"

namespace caldera {

// A fragment that was written longer ago is verified before it is referenced.
inline constexpr Duration kMaxUnverifiedAge = 1s;

// Reads the last row of each fragment. Fails with kUnavailable if a node does not return it intact.
Task<Status> verify_fragments(ClusterClient& cluster, ShardId shard,
                              std::vector<NewFragments> chunks);

// Sends an edit whose new fragments were written after `write_start_time`. Verifies them first if
// they are older than kMaxUnverifiedAge, and again whenever the shard has not answered for some
// seconds or its leader asks for that. Fails as the shard or verify_fragments() does, or with
// kTimeout if a verification fails while an earlier attempt may still be applied.
template <typename Request, typename Response>
Task<Result<Response>> publish_verified_edit(ClusterClient& cluster, Session& session,
                                             rpc::Method<Request, Response> method, Request request,
                                             Instant write_start_time) {
  constexpr Duration kVerificationInterval = 4s;
  constexpr Duration kMaxAttemptTimeout = 8s;
  bool may_be_applied = false;
  RetryOptions options{.has_unknown_attempt = &may_be_applied};
  request.set_verified_down_nodes("");
  for (bool is_recent = get_time() - write_start_time <= kMaxUnverifiedAge;; is_recent = false) {
    if (!is_recent) {
      const Status status =
          co_await verify_fragments(cluster, session.get_shard(), list_new_fragments(request));
      if (!status) {
        co_return make_error(may_be_applied ? ErrorCode::kTimeout : status.error().code, "{}",
                             status.error().message);
      }
    }
    options.deadline = get_time() + std::max(kVerificationInterval, options.attempt_timeout);
    Result<Response> response = co_await session.call(method, request, options);
    if (has_error(response, ErrorCode::kBusy) && !response.error().detail.empty()) {
      request.set_verified_down_nodes(response.error().detail);
    } else if (has_error(response, ErrorCode::kUnavailable)) {
      options.attempt_timeout = std::min(2 * options.attempt_timeout, kMaxAttemptTimeout);
    } else {
      co_return response;
    }
  }
}

}  // namespace caldera
