#include "management/clients.h"

#include "management/object_ids.h"
#include "management/targets.h"
#include "management/usage_guards.h"

namespace caldera::management {
namespace {

// A leader of release 0.3.0 does not know the methods, so the version is checked here.
Task<Status> begin_client_change(Context& context, Attempt& attempt, std::string_view feature) {
  CO_RETURN_IF_ERROR(co_await require_active_format(context, kFormatVersion4, feature));
  co_return co_await ensure_attempt(context, attempt);
}

// Unlike check_item_status(), keeps the message of kNotFound, which names the client.
Task<Status> change_client(Context context, Target target,
                           rpc::Method<proto::ClientRequest, proto::BatchResponse> method,
                           ClientReference client, bool is_forced) {
  proto::ClientRequest request;
  *request.add_targets() = target.id;
  request.set_client(client.client.value);
  request.set_attachment(client.attachment.value);
  request.set_force(is_forced);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await change_target(context, target, method, std::move(request)));
  co_return from_item_status(response.statuses(0));
}

}  // namespace

std::vector<ClientInfo> make_client_list(
    const google::protobuf::RepeatedPtrField<proto::ClientInfo>& messages) {
  std::vector<ClientInfo> clients;
  for (const proto::ClientInfo& message : messages) {
    clients.push_back({.client = ClientId(message.client()),
                       .host = message.host(),
                       .is_read_only = message.is_read_only(),
                       .is_owner = message.is_owner(),
                       .is_waiting = message.is_waiting(),
                       .is_fenced = message.is_fenced(),
                       .is_disconnected = message.is_disconnected(),
                       .can_fail_over = message.can_fail_over()});
  }
  return clients;
}

std::string format_client(ClientId client, std::string_view host) {
  return fmt::format("client {}{}{}", client, host.empty() ? "" : " on ", host);
}

Result<ClientReference> parse_client_reference(ClientId client,
                                               const std::optional<std::string>& attachment_id) {
  ClientReference reference(client);
  if (attachment_id) {
    ASSIGN_OR_RETURN(reference.attachment, parse_attachment_id(*attachment_id));
  }
  return reference;
}

Task<Status> hand_over_volume(Context context, std::string name, ClientReference client) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await begin_client_change(context, attempt, "a handover"));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {name}));
  co_return co_await change_client(context, targets.front(), methods::kHandOver, client, false);
}

Task<Status> revoke_volume_client(Context context, std::string name, ClientReference client,
                                  bool is_forced) {
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await begin_client_change(context, attempt, "revoking a client"));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_volumes(context, {name}));
  if (!is_forced) {
    CO_RETURN_IF_ERROR(co_await check_no_active_owner(context, targets, client.client));
  }
  co_return co_await change_client(context, targets.front(), methods::kRevokeClient, client,
                                   is_forced);
}

Task<Status> revoke_snapshot_client(Context context, SnapshotName name, ClientReference client) {
  CO_RETURN_IF_ERROR(validate_snapshot_names({&name, 1}));
  Attempt attempt;
  CO_RETURN_IF_ERROR(co_await begin_client_change(context, attempt, "revoking a client"));
  CO_ASSIGN_OR_RETURN(const Targets targets, co_await resolve_snapshots(context, {name}));
  CO_RETURN_IF_ERROR(co_await get_snapshots(context, targets));
  co_return co_await change_client(context, targets.front(), methods::kRevokeClient, client, false);
}

}  // namespace caldera::management
