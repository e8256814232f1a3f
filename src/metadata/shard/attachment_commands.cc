#include <openssl/crypto.h>

#include <algorithm>

#include "metadata/shard/commands.h"
#include "metadata/shard/mutations.h"
#include "protocol/export_name.h"
#include "protocol/gateway_group.h"

namespace caldera::commands {
namespace {

// Takes the same time wherever the first difference is.
bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void begin_lease(ShardState& state, AttachmentId id, const proto::OpenAttachmentRequest& request) {
  const SessionId session(request.session());
  AttachmentState& attachment = state.attachments.get_mutable(id);
  attachment.is_held = true;
  attachment.session = session;
  attachment.holder_token = request.holder_token();
  attachment.holder_address = request.nbd_address();
  attachment.destination_address.clear();
  state.current_leases.emplace(session, id);
  if (!attachment.target.snapshot.empty()) {
    attachment.epoch = attachment.epoch + 1;
    return;
  }
  MapState& map = modify_map(state, state.volumes.get(attachment.target.volume).map);
  map.epoch = map.epoch + 1;
  map.holder = session;
  attachment.epoch = map.epoch;
}

// Release 0.1.0 lets every client write, so its commands void the earlier displacements.
bool is_from_previous_release(const ShardState& state, const auto& request) {
  return state.format_version < kFormatVersion2 && !request.tracks_clients();
}

// Adds a client to `attachment`, unless `item` is a repetition of the one that created it.
Status add_client(const ShardState& state, const proto::AttachRequest& request,
                  const proto::AttachRequest::Item& item, AttachmentState& attachment,
                  proto::AttachResponse::Attachment& result) {
  AttachmentClients& clients = attachment.clients;
  const bool is_later_client = attachment.secret != item.secret();
  if (is_later_client && clients.listed.size() >= AttachmentClients::kMaxListedCount) {
    return make_error(ErrorCode::kConflict,
                      "'{}' has the maximum of {} clients: reuse a URI, or list them with "
                      "'caldera volume info' and revoke the unused ones with 'caldera volume "
                      "detach --client'",
                      state.format_target(attachment.target), clients.listed.size());
  }
  if (clients.listed.empty()) {
    clients = {.is_last_known = true, .writer = std::nullopt};
  }
  if (is_later_client || clients.listed.empty()) {
    clients.last.value += is_later_client ? 1 : 0;
    clients.list_last_client(
        {request.host(), request.is_read_only() || !attachment.target.snapshot.empty(),
         state.request_index, state.format_version >= kFormatVersion5 && item.can_fail_over()},
        item.client_key().substr(0, kAttachmentSecretSize));
  }
  const ClientId client = is_later_client ? clients.last : ClientId();
  result.set_client(clients.key.add_tag(client).value);
  if (const std::optional<ClientId> owner = attachment.find_active_owner();
      owner && owner != client && !request.is_read_only()) {
    result.set_owner(owner->value);
  }
  return {};
}

// Returns whether `item` may add a client at the resulting gateway of `attachment`.
bool assign_gateway(const proto::AttachRequest::Item& item, AttachmentState& attachment) {
  if (!item.removed_gateway().empty() && attachment.is_at_group(item.default_group())) {
    // Otherwise a concurrent attach has already replaced it.
    if (attachment.gateway == item.removed_gateway()) {
      attachment.gateway = item.gateway();
    }
    return true;
  }
  if (attachment.gateway != item.gateway()) {
    return false;
  }
  if (attachment.default_group.empty() && is_default_group(item.default_group())) {
    attachment.default_group = item.default_group();
  }
  return true;
}

// A relay reaches such a gateway once all plaintext members have failed or have changed to TLS.
// A plaintext gateway cannot forward to it, so every client must be able to follow the change.
bool is_tls_successor(const ShardState& state, const AttachmentState& attachment,
                      const proto::OpenAttachmentRequest& request) {
  return state.format_version >= kFormatVersion5 && !attachment.default_group.empty() &&
         request.group() == kDefaultTlsGroup &&
         std::ranges::all_of(attachment.clients.listed,
                             [](const auto& entry) { return entry.second.can_fail_over; });
}

// `group` is that of the attachment's gateway or of a TLS successor, which has opened it. From
// format version 5, an active owner keeps its group, because its URI works with only one of the two
// TLS modes. An open with TLS always applies, so that no later attach returns a plaintext URI.
void update_default_group(FormatVersion version, const std::string& group,
                          AttachmentState& attachment) {
  if (version < kFormatVersion5) {
    attachment.default_group = is_default_group(group) ? group : "";
  } else if (is_default_group(group) &&
             (group == kDefaultTlsGroup || attachment.default_group.empty() ||
              !attachment.find_active_owner())) {
    attachment.default_group = group;
  }
}

Status attach_target(ShardState& state, const proto::AttachRequest& request,
                     const proto::AttachRequest::Item& item,
                     proto::AttachResponse::Attachment& result) {
  if (item.gateway().empty() || item.secret().size() != kAttachmentSecretSize) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "attach needs a gateway and a secret of {} bytes: gateway='{}' secret_size={}",
        kAttachmentSecretSize, item.gateway(), item.secret().size());
  }
  if (state.format_version >= kFormatVersion4 &&
      request.host().size() > AttachmentClients::kMaxHostSize) {
    return make_error(ErrorCode::kInvalidArgument, "host has {} bytes, above {}",
                      request.host().size(), AttachmentClients::kMaxHostSize);
  }
  ASSIGN_OR_RETURN(AttachmentId* const field, get_attachment_field(state, item.target()));
  AttachmentState* attachment = state.attachments.find_mutable(*field);
  const bool is_new =
      attachment == nullptr || (request.force() && attachment->secret != item.secret());
  if (is_new) {
    remove_attachment(state, *field);
    *field = AttachmentId(++state.last_identifier);
    attachment = &state.attachments.insert(*field, {.target = from_proto(item.target()),
                                                    .gateway = item.gateway(),
                                                    .secret = item.secret(),
                                                    .is_shared = request.is_shared()});
  }
  const bool is_at_gateway = state.format_version >= kFormatVersion5
                                 ? assign_gateway(item, *attachment)
                                 : attachment->gateway == item.gateway();
  result.set_gateway(attachment->gateway);
  if (!is_at_gateway) {
    return state.check_detached(*field);
  }
  if (state.format_version >= kFormatVersion4) {
    RETURN_IF_ERROR(add_client(state, request, item, *attachment, result));
  } else if (is_from_previous_release(state, request)) {
    attachment->clients = {.last = attachment->clients.last};
  } else if (!attachment->is_shared && attachment->target.snapshot.empty()) {
    AttachmentClients& clients = attachment->clients;
    const bool is_later_client = attachment->secret != item.secret();
    if (is_new) {
      clients = {.is_last_known = true, .writer = std::nullopt};
    } else if (is_later_client) {
      ++clients.last.value;
    }
    if (state.format_version >= kFormatVersion3 && (is_new || is_later_client)) {
      clients.add_unused_client(item.client_key().substr(0, kAttachmentSecretSize));
    }
    result.set_client(clients.key.add_tag(is_later_client ? clients.last : ClientId()).value);
  }
  result.set_attachment(field->value);
  result.set_secret(attachment->secret);
  result.set_is_shared(attachment->is_shared);
  return {};
}

Status detach_target(ShardState& state, const proto::Target& target, bool requires_no_owner) {
  ASSIGN_OR_RETURN(AttachmentId* const field, get_attachment_field(state, target));
  const AttachmentState* const attachment = state.attachments.find(*field);
  if (requires_no_owner && attachment != nullptr) {
    RETURN_IF_ERROR(check_no_active_owner(state, *attachment));
  }
  remove_attachment(state, *field);
  return {};
}

Status move_attachment(ShardState& state, const proto::MoveAttachmentsRequest& request,
                       const proto::Target& target) {
  ASSIGN_OR_RETURN(const AttachmentId* const field, get_attachment_field(state, target));
  AttachmentState* const attachment = state.attachments.find_mutable(*field);
  if (attachment == nullptr || !attachment->is_at_group(request.group())) {
    return make_error(ErrorCode::kConflict, "{} is not attached at gateway group {}",
                      state.format_target(from_proto(target)), request.group());
  }
  if (state.format_version >= kFormatVersion4) {
    if (request.is_automatic() && !attachment->may_move_automatically()) {
      return make_error(ErrorCode::kConflict, "{} is pinned, or has no owner with a relay",
                        state.format_target(from_proto(target)));
    }
    attachment->pinned_address = request.is_pinned() ? request.nbd_address() : "";
  }
  if (attachment->is_held && attachment->holder_address == request.nbd_address()) {
    return {};
  }
  if (is_default_group(request.group()) && attachment->has_direct_owner()) {
    return make_error(ErrorCode::kConflict,
                      "the owner of {} has no relay, so a move would close its connection",
                      state.format_target(from_proto(target)));
  }
  attachment->destination_address = request.nbd_address();
  if (attachment->is_held) {
    revoke_lease(state, *field);
  }
  return {};
}

proto::OpenAttachmentResponse describe_lease(const ShardState& state,
                                             const AttachmentState& attachment) {
  const VolumeState& volume = state.volumes.get(attachment.target.volume);
  proto::OpenAttachmentResponse response;
  response.set_epoch(attachment.epoch.value);
  response.set_name(state.format_target(attachment.target));
  response.set_is_shared(attachment.is_shared);
  response.set_volume(attachment.target.volume.value);
  if (attachment.is_exclusive() && attachment.clients.writer) {
    response.set_writing_client(attachment.clients.writer->value);
  }
  for (const ClientId client : attachment.clients.displaced) {
    response.add_displaced_clients(client.value);
  }
  for (const ClientId client : attachment.clients.unused) {
    response.add_unused_clients(client.value);
  }
  for (const auto& [id, client] : attachment.clients.listed) {
    response.add_clients(id.value);
    if (client.is_read_only) {
      response.add_read_only_clients(id.value);
    }
  }
  *response.mutable_ownership() = to_proto(attachment.clients.ownership);
  response.set_has_guest_registry(state.format_version >= kFormatVersion5);
  response.set_client_key(attachment.clients.key.bytes);
  response.set_first_tagged_client(attachment.clients.key.first_tagged.value);
  if (const SnapshotState* const snapshot = volume.find_snapshot(attachment.target.snapshot)) {
    response.set_size_bytes(snapshot->size_bytes);
    response.set_map(snapshot->map.value);
    response.set_snapshot_version(snapshot->version.value);
  } else {
    response.set_size_bytes(volume.size_bytes);
    response.set_map(volume.map.value);
    if (volume.limits) {
      *response.mutable_limits() = *volume.limits;
    }
  }
  return response;
}

void expire_lease(ShardState& state, SessionState& session, LeaseId lease) {
  const auto position = session.revoked_leases.find(lease);
  if (position != session.revoked_leases.end() && !position->second.is_expired) {
    position->second.is_expired = true;
    finish_draining(state, position->second.target);
  }
}

}  // namespace

Result<AttachmentId*> get_attachment_field(ShardState& state, const proto::Target& target) {
  const VolumeId id(target.volume());
  if (target.snapshot().empty()) {
    RETURN_IF_ERROR(state.get_volume(id));
    return &state.volumes.get_mutable(id).attachment;
  }
  RETURN_IF_ERROR(state.get_snapshot(target));
  return &state.volumes.get_mutable(id).get_mutable_snapshot(target.snapshot()).attachment;
}

void remove_attachment(ShardState& state, AttachmentId& field) {
  if (const AttachmentState* const attachment = state.attachments.find(field)) {
    if (attachment->is_held) {
      revoke_lease(state, field);
    }
    state.attachments.erase(std::exchange(field, AttachmentId()));
  }
}

bool is_lease_current(const ShardState& state, SessionId session, LeaseId lease) {
  return state.current_leases.contains({session, lease.attachment}) &&
         state.attachments.get(lease.attachment).epoch == lease.epoch;
}

Result<proto::AttachResponse> attach_targets(ShardState& state,
                                             const proto::AttachRequest& request) {
  proto::AttachResponse response;
  for (const proto::AttachRequest::Item& item : request.items()) {
    proto::AttachResponse::Attachment& result = *response.add_attachments();
    *result.mutable_status() = to_item_status(attach_target(state, request, item, result));
  }
  return response;
}

Result<proto::BatchResponse> detach_targets(ShardState& state,
                                            const proto::TargetsRequest& request) {
  return apply_batch(state, request.targets(), [&](ShardState& modified, const auto& target) {
    return detach_target(modified, target, request.requires_no_owner());
  });
}

Result<const AttachmentState*> authenticate_attachment(
    const ShardState& state, const proto::OpenAttachmentRequest& request) {
  const AttachmentState* const attachment =
      state.attachments.find(AttachmentId(request.attachment()));
  if (attachment == nullptr || !are_secrets_equal(attachment->secret, request.secret()) ||
      (attachment->gateway != request.gateway() && !is_group_member(state, *attachment, request))) {
    return make_error(ErrorCode::kFenced, "attachment {} of shard {} is not current at gateway {}",
                      request.attachment(), state.shard, request.gateway());
  }
  return attachment;
}

bool is_group_member(const ShardState& state, const AttachmentState& attachment,
                     const proto::OpenAttachmentRequest& request) {
  return attachment.is_at_group(request.group()) || is_tls_successor(state, attachment, request) ||
         (state.format_version >= kFormatVersion5 && !attachment.default_group.empty() &&
          attachment.gateway == request.gateway());
}

bool is_held_by_other_member(const ShardState& state, const AttachmentState& attachment,
                             const proto::OpenAttachmentRequest& request) {
  return attachment.is_held && is_group_member(state, attachment, request) &&
         attachment.holder_address != request.nbd_address();
}

bool is_reserved_for_other_member(const AttachmentState& attachment,
                                  const proto::OpenAttachmentRequest& request) {
  return !attachment.destination_address.empty() &&
         attachment.destination_address != request.nbd_address();
}

Result<proto::OpenAttachmentResponse> open_attachment(ShardState& state,
                                                      const proto::OpenAttachmentRequest& request) {
  const SessionId session(request.session());
  const AttachmentId id(request.attachment());
  RETURN_IF_ERROR(state.get_session(session));
  ASSIGN_OR_RETURN(const AttachmentState* const attachment,
                   authenticate_attachment(state, request));
  if (is_held_by_other_member(state, *attachment, request) &&
      attachment->session != SessionId(request.expired_session())) {
    return make_error(ErrorCode::kConflict, "another member of group {} holds attachment {}",
                      request.group(), id);
  }
  if (is_reserved_for_other_member(*attachment, request) &&
      attachment->destination_address != request.expired_destination()) {
    return make_error(ErrorCode::kConflict, "attachment {} is moving to the gateway at {}", id,
                      attachment->destination_address);
  }
  const bool is_last_holder = attachment->holder_token == request.holder_token();
  if (request.is_resume() && !is_last_holder) {
    return make_error(
        is_group_member(state, *attachment, request) ? ErrorCode::kConflict : ErrorCode::kFenced,
        "another process has opened attachment {} of shard {}", id, state.shard);
  }
  const bool is_first_lease = attachment->epoch == Epoch();
  if (!attachment->is_held || attachment->session != session || !is_last_holder) {
    const AttachmentTarget target = attachment->target;
    if (attachment->is_held) {
      revoke_lease(state, id);
    }
    if (state.draining_targets.contains(target)) {
      return make_error(ErrorCode::kBusy, "the previous lease on {} is not yet released or expired",
                        state.format_target(target));
    }
    begin_lease(state, id, request);
  }
  if (is_from_previous_release(state, request)) {
    AttachmentClients& clients = state.attachments.get_mutable(id).clients;
    clients = {.last = clients.last};
  }
  if (state.format_version >= kFormatVersion4 &&
      (state.attachments.get(id).gateway == request.gateway() ||
       is_tls_successor(state, state.attachments.get(id), request))) {
    update_default_group(state.format_version, request.group(), state.attachments.get_mutable(id));
  }
  proto::OpenAttachmentResponse response = describe_lease(state, state.attachments.get(id));
  response.set_is_at_group(state.attachments.get(id).is_at_group(request.group()));
  response.set_is_first_lease(is_first_lease);
  if (!request.is_resume()) {
    response.set_write_records(state.attachments.get(id).write_records.encode_all_records());
  }
  return response;
}

Result<proto::Empty> set_clients(ShardState& state, const proto::shard_log::SetClients& request) {
  for (const proto::shard_log::SetClients::Item& item : request.items()) {
    if (auto* const attachment = state.attachments.find_mutable(AttachmentId(item.attachment()))) {
      attachment->clients = decode_clients(item.clients());
    }
  }
  return proto::Empty();
}

Result<proto::BatchResponse> move_attachments(ShardState& state,
                                              const proto::MoveAttachmentsRequest& request) {
  return apply_batch(state, request.targets(), [&](ShardState& modified, const auto& target) {
    return move_attachment(modified, request, target);
  });
}

Result<proto::Empty> set_volume_limits(ShardState& state,
                                       const proto::SetVolumeLimitsRequest& request) {
  const VolumeId id(request.volume());
  RETURN_IF_ERROR(state.get_volume(id));
  VolumeState& volume = state.volumes.get_mutable(id);
  proto::VolumeLimits limits = request.limits();
  const proto::VolumeLimits current = volume.limits.value_or(proto::VolumeLimits());
  if (request.keeps_iops()) {
    limits.set_iops(current.iops());
  }
  if (request.keeps_bytes_per_second()) {
    limits.set_bytes_per_second(current.bytes_per_second());
  }
  if (request.keeps_burst_seconds() && volume.limits) {
    limits.set_burst_seconds(current.burst_seconds());
  }
  const bool is_limited = limits.iops() != 0 || limits.bytes_per_second() != 0 ||
                          (state.format_version >= kFormatVersion3 && limits.burst_seconds() > 1);
  volume.limits = is_limited ? std::optional(limits) : std::nullopt;
  revoke_volume_lease(state, volume);
  return proto::Empty();
}

Result<proto::Empty> release_lease(ShardState& state, const proto::ReleaseLeaseRequest& request) {
  const SessionId id(request.session());
  const LeaseId lease = from_proto(request.lease());
  RETURN_IF_ERROR(state.get_session(id));
  if (is_lease_current(state, id, lease)) {
    end_lease(state, lease.attachment);
  }
  SessionState& session = state.sessions.get_mutable(id);
  expire_lease(state, session, lease);
  session.revoked_leases.erase(lease);
  return proto::Empty();
}

Result<proto::Empty> expire_leases(ShardState& state,
                                   const proto::shard_log::ExpireLeases& request) {
  if (SessionState* const session = state.sessions.find_mutable(SessionId(request.session()))) {
    for (const proto::AttachmentLease& lease : request.leases()) {
      expire_lease(state, *session, from_proto(lease));
    }
  }
  return proto::Empty();
}

}  // namespace caldera::commands
