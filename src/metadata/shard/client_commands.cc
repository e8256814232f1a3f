// The commands that change the clients of an attachment, or its owner.
#include <vector>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "protocol/request_id.h"
#include "protocol/volume_move.h"

namespace caldera::commands {
namespace {

Result<AttachmentState*> get_held_attachment(ShardState& state, const auto& request) {
  const SessionId session(request.session());
  const LeaseId lease = from_proto(request.lease());
  RETURN_IF_ERROR(state.get_session(session));
  if (!is_lease_current(state, session, lease)) {
    return make_error(ErrorCode::kFenced, "session {} does not hold attachment {} under epoch {}",
                      session, lease.attachment, lease.epoch);
  }
  return &state.attachments.get_mutable(lease.attachment);
}

Result<AttachmentId*> find_client_attachment(ShardState& state, const proto::Target& target,
                                             const proto::ClientRequest& request) {
  const ClientId client(request.client());
  ASSIGN_OR_RETURN(AttachmentId* const field, get_attachment_field(state, target));
  if (request.attachment() != 0 &&
      request.attachment() != qualify_identifier(state.shard, field->value)) {
    return make_error(ErrorCode::kNotFound, "the attachment of client {} of '{}' has ended", client,
                      state.format_target(from_proto(target)));
  }
  const AttachmentState* const attachment = state.attachments.find(*field);
  if (attachment == nullptr || !attachment->clients.listed.contains(client)) {
    return make_error(ErrorCode::kNotFound, "'{}' has no client {}",
                      state.format_target(from_proto(target)), client);
  }
  // Client numbers start at 0 in each attachment, so a late request may mean an earlier one's.
  if (is_after_request(attachment->clients.listed.at(client).attach_index, state.request_index)) {
    return make_error(ErrorCode::kConflict, "a later request has attached client {} of '{}'",
                      client, state.format_target(attachment->target));
  }
  return field;
}

// The new epoch rejects the commits in transit, and the holder reads `ownership` when it resumes.
void replace_ownership(ShardState& state, AttachmentId id, Ownership ownership) {
  CALDERA_ASSERT(ownership.is_valid());
  ++ownership.revision;
  AttachmentState& attachment = state.attachments.get_mutable(id);
  attachment.clients.ownership = std::move(ownership);
  if (attachment.is_held) {
    revoke_lease(state, id);
  }
}

Status hand_over_target(ShardState& state, const proto::Target& target,
                        const proto::ClientRequest& request) {
  const ClientId client(request.client());
  ASSIGN_OR_RETURN(const AttachmentId* const id, find_client_attachment(state, target, request));
  const AttachmentState& attachment = state.attachments.get(*id);
  const std::string name = state.format_target(attachment.target);
  if (!attachment.is_exclusive()) {
    return make_error(ErrorCode::kConflict, "'{}' has no owner, because it is {}", name,
                      attachment.is_shared ? "attached as shared" : "a snapshot");
  }
  if (attachment.clients.listed.at(client).is_read_only) {
    return make_error(ErrorCode::kConflict, "client {} of '{}' is read-only", client, name);
  }
  if (is_client_displaced(attachment.clients.displaced, client)) {
    return make_error(ErrorCode::kConflict,
                      "client {} of '{}' was displaced before the upgrade: attach again", client,
                      name);
  }
  Ownership ownership = attachment.get_ownership();
  RETURN_IF_ERROR(state.format_version >= kFormatVersion5
                      ? ownership.hand_over(client)
                      : ownership.hand_over_without_registry(client));
  replace_ownership(state, *id, std::move(ownership));
  return {};
}

Status revoke_target_client(ShardState& state, const proto::Target& target,
                            const proto::ClientRequest& request) {
  const ClientId client(request.client());
  ASSIGN_OR_RETURN(AttachmentId* const id, find_client_attachment(state, target, request));
  AttachmentState& attachment = state.attachments.get_mutable(*id);
  if (!request.force() && attachment.find_active_owner() == client) {
    return check_no_active_owner(state, attachment);
  }
  Ownership ownership = attachment.get_ownership();
  const bool had_owner = ownership.owner.has_value();
  ownership.remove_client(client);
  if (state.format_version >= kFormatVersion5) {
    ownership.select_successor(had_owner);
  }
  attachment.clients.listed.erase(client);
  if (attachment.clients.listed.empty()) {
    remove_attachment(state, *id);
  } else {
    replace_ownership(state, *id, std::move(ownership));
  }
  return {};
}

}  // namespace

Status check_no_active_owner(const ShardState& state, const AttachmentState& attachment) {
  if (const std::optional<ClientId> owner = attachment.find_active_owner()) {
    return make_error(ErrorCode::kConflict,
                      "client {} is the owner of '{}': stop it first, or detach with --force, "
                      "which fails its I/O",
                      *owner, state.format_target(attachment.target));
  }
  return {};
}

Result<proto::Empty> store_ownership(ShardState& state,
                                     const proto::StoreOwnershipRequest& request) {
  ASSIGN_OR_RETURN(AttachmentState* const attachment, get_held_attachment(state, request));
  Ownership ownership = from_proto(request.ownership());
  if (!attachment->is_exclusive() || !ownership.is_valid()) {
    return make_error(ErrorCode::kInvalidArgument, "ownership revision {} is invalid for '{}'",
                      ownership.revision, state.format_target(attachment->target));
  }
  if (ownership.revision > attachment->clients.ownership.revision) {
    attachment->clients.ownership = std::move(ownership);
  }
  return proto::Empty();
}

Result<proto::Empty> claim_attachment(ShardState& state,
                                      const proto::ClaimAttachmentRequest& request) {
  ASSIGN_OR_RETURN(AttachmentState* const attachment, get_held_attachment(state, request));
  const ClientId client(request.client());
  AttachmentClients& clients = attachment->clients;
  if (clients.ownership.revision != 0) {
    return make_error(ErrorCode::kFenced, "the claim of client {} precedes ownership revision {}",
                      client, clients.ownership.revision);
  }
  clients.unused.erase(client);
  if (client == clients.writer ||
      (request.is_connection_only() && state.format_version >= kFormatVersion3)) {
    return proto::Empty();
  }
  if (!clients.try_set_writer(client)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "client {} of {} is displaced or unknown: 'caldera volume attach' prints a "
                      "URI that may write",
                      client, state.format_target(attachment->target));
  }
  for (const uint64_t displaced_client : request.displaced_clients()) {
    clients.displace_client(ClientId(displaced_client));
  }
  return proto::Empty();
}

Result<proto::BatchResponse> hand_over(ShardState& state, const proto::ClientRequest& request) {
  return apply_batch(state, request.targets(), [&](ShardState& modified, const auto& target) {
    return hand_over_target(modified, target, request);
  });
}

Result<proto::BatchResponse> revoke_client(ShardState& state, const proto::ClientRequest& request) {
  return apply_batch(state, request.targets(), [&](ShardState& modified, const auto& target) {
    return revoke_target_client(modified, target, request);
  });
}

void list_legacy_clients(ShardState& state) {
  std::vector<AttachmentId> ids;
  for (const auto& [id, attachment] : state.attachments) {
    ids.push_back(id);
  }
  for (const AttachmentId id : ids) {
    AttachmentState& attachment = state.attachments.get_mutable(id);
    attachment.clients.list_legacy_clients(!attachment.target.snapshot.empty());
    if (attachment.is_held && attachment.target.snapshot.empty()) {
      revoke_lease(state, id);  // The holder stores the owner when it opens the volume again.
    }
  }
}

}  // namespace caldera::commands
