// The methods of Shard that choose the member of a gateway group that serves an attachment. They
// only route connections, so they may use stale state. Fencing relies on none of them.
#include "metadata/shard/shard.h"
#include "protocol/export_name.h"
#include "protocol/gateway_group.h"

namespace caldera {
namespace {

// A holder that has committed within this time has a client that reaches it.
constexpr Duration kMinIdleDurationOfReplacedHolder = 8s;
// Longer than the interval between a holder's reports.
constexpr Duration kHolderReportLifetime = 6s;

std::unexpected<Error> make_redirect(const proto::OpenAttachmentRequest& request,
                                     const std::string& member_address) {
  return std::unexpected(Error{ErrorCode::kConflict,
                               fmt::format("the gateway at {} serves attachment {} of shard {}",
                                           member_address, request.attachment(), request.shard()),
                               member_address});
}

// Returns null unless `request` has the secret of an attachment at its group.
const AttachmentState* find_group_attachment(const ShardState& state,
                                             const proto::OpenAttachmentRequest& request) {
  const AttachmentState* const attachment =
      commands::authenticate_attachment(state, request).value_or(nullptr);
  return attachment != nullptr && commands::is_group_member(state, *attachment, request)
             ? attachment
             : nullptr;
}

// Returns null unless the member at `holder_address` had the last lease, and no move to another
// member has followed.
const AttachmentState* find_holder_attachment(const ShardState& state,
                                              const proto::HolderRequest& request) {
  const AttachmentState* const attachment = find_group_attachment(state, request.sender());
  return attachment != nullptr && attachment->holder_address == request.holder_address() &&
                 (attachment->destination_address.empty() ||
                  attachment->destination_address == request.holder_address())
             ? attachment
             : nullptr;
}

// Whether the lease of another member has ended, and that member may be about to resume.
bool is_resumable_by_other_member(const ShardState& state, const AttachmentState& attachment,
                                  const proto::OpenAttachmentRequest& request) {
  return !attachment.is_held && attachment.holder_address != request.nbd_address() &&
         attachment.destination_address.empty() && state.sessions.contains(attachment.session);
}

// A direct owner relies on the gateway in its URI, and would survive a pause of it.
bool must_stay_for_direct_owner(const AttachmentState& attachment,
                                const proto::OpenAttachmentRequest& request) {
  return is_default_group(request.group()) && attachment.has_direct_owner() &&
         request.gateway() != attachment.gateway &&
         request.nbd_address() != attachment.holder_address;
}

}  // namespace

Task<Status> Shard::route_open(proto::OpenAttachmentRequest& request) {
  std::optional<Epoch> awaited_epoch;
  while (const AttachmentState* const attachment = find_group_attachment(get_state(), request)) {
    CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
    LeaseTracker& leases = leader->get_leases();
    const LeaseId lease{AttachmentId(request.attachment()), attachment->epoch};
    if (must_stay_for_direct_owner(*attachment, request)) {
      co_return make_redirect(request, attachment->holder_address);
    }
    // A takeover would close the connections of a working holder, so it waits for a resume first.
    if (is_resumable_by_other_member(get_state(), *attachment, request)) {
      if (leases.expects_resume(attachment->session, lease)) {
        co_return make_redirect(request, attachment->holder_address);
      }
      // The holder may have released the lease to move the volume to another of its threads.
      if (!get_state().draining_targets.contains(attachment->target) &&
          std::exchange(awaited_epoch, lease.epoch) != lease.epoch) {
        CO_RETURN_IF_ERROR(check_last_epoch(request));
        co_await sleep_for(options_.renewal_delay);
        continue;
      }
    }
    if (commands::is_held_by_other_member(get_state(), *attachment, request)) {
      const Instant takeover_time = leases.get_takeover_time(attachment->session);
      if (get_time() + options_.renewal_delay < takeover_time) {
        co_return make_redirect(request, attachment->holder_address);
      }
      // The holder has missed several renewals, so the takeover starts as soon as it is safe.
      if (get_time() < takeover_time) {
        co_await sleep_until(takeover_time);
        continue;
      }
      request.set_expired_session(attachment->session.value);
    }
    if (commands::is_reserved_for_other_member(*attachment, request)) {
      // A resume comes from the previous holder, and not from a client that waits.
      if (request.is_resume() || leases.try_redirect(lease)) {
        co_return make_redirect(request, attachment->destination_address);
      }
      request.set_expired_destination(attachment->destination_address);
    }
    // A new session may open before its first renewal, and must not count as expired.
    leases.record_lease(SessionId(request.session()), get_time());
    break;
  }
  co_return Status();
}

Task<Result<proto::CheckHolderResponse>> Shard::check_holder(proto::HolderRequest request) {
  proto::CheckHolderResponse response;
  for (bool is_state_current = false;; is_state_current = true) {
    CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
    const AttachmentState* const attachment = find_holder_attachment(get_state(), request);
    response.set_is_serving(
        attachment != nullptr && get_state().sessions.contains(attachment->session) &&
        get_time() < leader->get_leases().get_takeover_time(attachment->session));
    if (attachment != nullptr) {
      const LeaseId lease{AttachmentId(request.sender().attachment()), attachment->epoch};
      Instant& expiry = leader->get_leases().get_isolation_expiry(lease);
      if (request.reports_storage_isolation()) {
        expiry = get_time() + kHolderReportLifetime;
      }
      response.set_is_storage_isolated(get_time() < expiry);
    }
    if (response.is_serving() || is_state_current) {
      co_return response;
    }
    if (attachment != nullptr && !attachment->is_held) {
      co_await sleep_for(options_.lease_duration / 2);  // Another thread of the holder may resume.
    }
    CO_RETURN_IF_ERROR(co_await replica_.get_group().read_barrier());
  }
}

Task<Result<proto::Empty>> Shard::replace_holder(proto::HolderRequest request) {
  const AttachmentState* const attachment = find_holder_attachment(get_state(), request);
  if (attachment == nullptr || !attachment->is_held) {
    co_return make_error(ErrorCode::kConflict, "the gateway at {} does not hold attachment {}",
                         request.holder_address(), request.sender().attachment());
  }
  CO_ASSIGN_OR_RETURN(const ClientId client,
                      attachment->clients.key.verify_tag(ClientId(request.client())));
  CO_ASSIGN_OR_RETURN(ShardLeader* const leader, get_leader());
  const LeaseId lease{AttachmentId(request.sender().attachment()), attachment->epoch};
  const AttachmentClients& clients = attachment->clients;
  const Ownership ownership = attachment->get_ownership();
  const bool is_revoked = !clients.listed.empty() && !clients.listed.contains(client);
  const bool is_fenced =
      ownership.fenced.contains({client}) || is_client_displaced(clients.displaced, client);
  // A move closes the owner's connection, and the owner may be unable to reconnect.
  const bool may_serve_owner = get_time() >= leader->get_leases().get_isolation_expiry(lease) &&
                               (ownership.revision == 0 || !ownership.min_takeover_client);
  if (is_revoked ||
      (ownership.owner && ownership.owner->client != client && (may_serve_owner || is_fenced))) {
    co_return make_error(ErrorCode::kConflict, "client {} is not the owner of {}", client,
                         get_state().format_target(attachment->target));
  }
  if (attachment->target.snapshot.empty()) {
    const MapState& map =
        get_state().maps.get(get_state().volumes.get(attachment->target.volume).map);
    if (get_time() < replica_.get_last_commit_time(map) + kMinIdleDurationOfReplacedHolder) {
      co_return make_error(ErrorCode::kConflict, "a client writes {} through the gateway at {}",
                           get_state().format_target(attachment->target), request.holder_address());
    }
  }
  proto::MoveAttachmentsRequest move;
  *move.add_targets() = to_proto(attachment->target);
  const std::string& group = request.sender().group();
  move.set_group(attachment->is_at_group(group) ? group : attachment->default_group);
  move.set_nbd_address(request.sender().nbd_address());
  move.set_is_pinned(true);  // The balancer cannot see why the running holder was unsuitable.
  CO_RETURN_IF_ERROR(co_await replica_.propose(commands::kMoveAttachments, move));
  co_return proto::Empty();
}

}  // namespace caldera
