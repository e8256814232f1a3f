#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"

namespace caldera::commands {

Result<proto::OpenSessionResponse> open_session(ShardState& state,
                                                const proto::OpenSessionRequest& request) {
  if (state.history.is_reconciling()) {
    return make_error(ErrorCode::kOverloaded, "the recovery of shard {} is unfinished",
                      state.shard);
  }
  const SessionId id(state.history.get_position());
  state.sessions.insert(id, {.owner = request.owner()});
  proto::OpenSessionResponse response;
  response.set_session(id.value);
  return response;
}

Result<proto::Empty> advance_watermark(ShardState& state,
                                       const proto::RenewSessionRequest& request) {
  const SessionId session(request.session());
  RETURN_IF_ERROR(state.get_session(session));
  raise_watermark(state, session, request.watermark());
  return proto::Empty();
}

// The leases end without draining: the client or the leader has established that the read lease is
// over.
Result<proto::Empty> close_session(ShardState& state, const proto::CloseSessionRequest& request) {
  const SessionId id(request.session());
  const SessionState* const session = state.sessions.find(id);
  if (session == nullptr) {
    return proto::Empty();
  }
  for (const AttachmentId attachment : state.list_held_attachments(id)) {
    end_lease(state, attachment);
  }
  for (const auto& [lease, revoked] : session->revoked_leases) {
    if (!revoked.is_expired) {
      finish_draining(state, revoked.target);
    }
  }
  state.sessions.erase(id);
  return proto::Empty();
}

}  // namespace caldera::commands
