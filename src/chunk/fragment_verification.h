// Repair, reconciliation and the status see a fragment only once a map references it. Until then
// its writer must notice a loss, or an edit would replace intact data with a degraded copy.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "chunk/object_io.h"
#include "protocol/challenge.h"
#include "protocol/new_fragments.h"

namespace caldera {

// A fragment that was written or verified longer ago is verified before it is referenced. This
// finds a disk that has hung or failed, and whose node has neither restarted nor is known as down.
inline constexpr Duration kMaxUnverifiedAge = 1s;

// Returns each node and incarnation that has stored a fragment of `chunks` for `session`.
google::protobuf::RepeatedPtrField<proto::NodeIncarnation> list_incarnations(
    const Session& session, std::span<const NewFragments> chunks);

// Verifies `chunks`, and rebuilds the fragments of the nodes that fail on other nodes. Updates
// `chunks` and their messages, and adds the new names to `reservations`. Fails with kUnavailable.
Task<Status> restore_fragments(ObjectIo& io, Session& session, std::span<NewFragments> chunks,
                               std::vector<ObjectReservation>& reservations);

// Sends an edit whose new fragments were written after `write_start_time`, with their incarnations,
// and repeats it with the leader's Challenge. Before each attempt, it restores the fragments if
// they are older than kMaxUnverifiedAge or the challenge requires it. Fails as the shard or
// restore_fragments() does, or with kTimeout if the latter fails while an earlier attempt may still
// be applied.
template <typename Request, typename Response>
Task<Result<Response>> publish_verified_edit(ObjectIo& io, Session& session,
                                             rpc::Method<Request, Response> method, Request request,
                                             Instant write_start_time) {
  constexpr Duration kShardTimeout = 4s;
  constexpr Duration kMaxAttemptTimeout = 8s;
  bool may_be_applied = false;
  RetryOptions options{.has_unknown_attempt = &may_be_applied};
  std::vector<NewFragments> chunks = list_new_fragments(request);
  std::vector<ObjectReservation> reservations;
  std::optional<Challenge> challenge;
  for (Instant verification_time = write_start_time;;) {
    if (get_time() - verification_time > kMaxUnverifiedAge ||
        (challenge && !challenge->node_state.empty())) {
      // A reply proves only that the fragment existed at some time after the request.
      verification_time = get_time();
      if (const Status status = co_await restore_fragments(io, session, chunks, reservations);
          !status) {
        co_return make_error(may_be_applied ? ErrorCode::kTimeout : status.error().code, "{}",
                             status.error().message);
      }
    }
    *request.mutable_incarnations() = list_incarnations(session, chunks);
    request.set_challenge(challenge ? format_challenge(*challenge) : "");
    options.deadline = get_time() + std::max(kShardTimeout, options.attempt_timeout);
    Result<Response> response = co_await session.call(method, request, options);
    challenge = has_error(response, ErrorCode::kBusy) ? parse_challenge(response.error().detail)
                                                      : std::nullopt;
    if (has_error(response, ErrorCode::kUnavailable)) {
      options.attempt_timeout = std::min(2 * options.attempt_timeout, kMaxAttemptTimeout);
    } else if (!challenge) {
      co_return response;
    }
  }
}

}  // namespace caldera
